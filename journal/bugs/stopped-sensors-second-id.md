# Sensors that stopped together during shaking gave the quake a second ID

- **Found by:** an [earlier campaign](../baseline.md), whose simulated sensors all stopped at the end of a scenario. Only the simulator was changed
  then.
- **Symptom:** with that input restored, up to 109 of 300 nodes triggered, and their picks became a second event.
- **Cause:** the whitening filter triggers on the step where a signal stops. Such picks are vertical and strong, and fit a deep source.
- **Fix:** in the shaking of a known quake, a wave is absorbed while most of its records show no growth and have already fallen below half their peak.
  Picks without any moveout wait for three such records.
- **Tried:** requiring half a second of shaking from simultaneous picks only. Sensors that stopped over 0.3 s still gave a second ID in 3 of 4 cases.
- **Cost:** a second quake whose first picks are simultaneous waits for their 0.25 s updates. `swarm` has no late quake, as before.
- **Test:** `test_sensors_that_stop_during_shaking_give_the_quake_no_second_id` in `tests/seismology/test_identity.py`.
