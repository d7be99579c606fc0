# A foreshock hides a shallow main shock outside the network (open)

- **Found by:** a tester (a model), with 8 nodes and synthetic waveforms.
- **Symptom:** an M5.6 at 3 km depth with a mostly horizontal P wave, 25 s after an M4.8 at the same epicenter, got no ID and no siren. The foreshock was
  reissued as M7.7 or M7.8. In a sweep, 6 of 10 pairs failed at 15 to 20 km, and 0 of 14 within 10 km.
- **Cause:** `is_horizontal_shaking` accepts an S wave for four times `compute_s_delay_s_max`, which exceeds 25 s outside the network.
- **Tried:** a ratio of 1 passes the test, but [a regional quake](regional-s-wave-gets-a-second-id.md) needs more than 4, so no ratio fixes both.
  Untested: expect no further S wave once one has been seen.
- **Test:** `tests/seismology/test_regional_s_delay.py` (xfail).
