# A local burst alerted while late stations were upgraded first

**Found by:** the second tester of the sensors' fixes (a model)

**Symptom:** With five adjacent homes on release 0.2.0 and nine upgraded SeedLink nodes, a burst at the homes sounded
every siren in 2 of 5 runs. With all upgraded, it did in 0 of 3.

**Cause:** A late node reported that it had no sensor, plus a mark that earlier releases ignore. Their aggregators and
associators took the homes for the whole network.

**Fix:** The old fields now say that a late node works, as they did in those releases. Only the new fields of the
heartbeat and the summary say that it is late.

**Cost:** Until its aggregators and associators are upgraded, a late node's silence counts against a quake, as it did before.

**Test:** `test_late_sensors_count_against_a_local_source_during_an_upgrade`
