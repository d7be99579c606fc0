# A quake under `magnitude_min` was reported

- **Found by:** the sensor tester (a model).
- **Symptom:** on quiet sensors, 9 of 10 quakes of M1.5 or M2 were published, without a siren. Their last estimates were M1.6 to M2.2.
- **Cause:** the limit applied to the highest estimate so far, and the first ones are mostly the prior.
- **Fix:** the estimate must exceed the limit by half its uncertainty, as that of an aftershock already had to. Two of the ten remain, and end at M2.2
  and M2.5. A version that lowers a published estimate is still issued.
- **Cost:** 2 of 311 quakes of M4 or more, both far outside the network, wait for a later estimate.
- **Test:** `test_tiny_quake_is_not_reported_for_the_prior_in_its_first_estimate` in `tests/seismology/test_identity.py`.
