# A local burst can alert while late stations are upgraded first

**Found by:** the second tester of the sensors' fixes (a model)

**Symptom:** With five adjacent homes on release 0.2.0 and nine upgraded SeedLink nodes, a burst at the homes sounded
every siren in 2 of 5 runs. With all upgraded, it did in 0 of 3.

**Cause:** By reading: an old aggregator or associator takes a late node for one without a sensor.

**Still open:** No fix was tried. A late node could report as before to aggregators of an earlier release.

**Test:** `test_late_sensors_count_against_a_local_source_during_an_upgrade`, expected to fail
