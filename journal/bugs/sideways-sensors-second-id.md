# Sensors on their side gave a quake's S wave a second ID

- **Found by:** the sensor tester (a model).
- **Symptom:** with 8 of 16 sensors on their side, 9 of 24 quakes 35 km away warned twice, and with all 16, 17 of 24.
- **Cause:** a wave counted as P once a third of its picks were vertical, and was then never compared with the S wave of the known quake.
- **Fix:** the polarization of a site that picked the first quake's P wave as horizontal no longer counts. A wave is P only if 60% of the other picks
  are vertical and it is not fitted with the speed of S. Otherwise its times decide.
- **Tried:** the first rule alone left 2 of 60 such quakes with a second ID. Applying it to the P waves of later quakes too, which often seem
  horizontal in a coda, raised the quakes of `swarm` without their own ID from 28 to 30 of 533.
- **Regression:** a reviewing tester (a model) found that after a shallow foreshock all sites seemed sideways, and 16 of 40 main shocks had no ID, against 2. Such a
  site's horizontal picks now count, it is trusted again after its S pick, and a wave eight times as strong as the known quake is never its S wave: 3 of 40.
  One of the 24 quakes with all sensors on their side has a second ID.
- **Cost:** none in `swarm`, `sequence` and `pair`.
- **Test:** `test_s_wave_at_sideways_sensors_gets_no_second_id` in `tests/seismology/test_identity.py`.
