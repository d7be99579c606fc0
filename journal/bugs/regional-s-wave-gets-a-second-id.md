# A regional quake's S wave gets a second ID in a small network (open)

- **Found by:** a tester (a model), with 8 nodes within 8 km and synthetic waveforms.
- **Symptom:** an M7 at 220 km got IDs at 1.2 s and 26.7 s, and each sounded all sirens. It is a regression of 5cbd395.
- **Cause:** the P solution is far too near, so four times `compute_s_delay_s_max` is below the true S delay of 26 s.
- **Tried:** a ratio of 99 passes the test, but 4 already [hides a main shock](foreshock-hides-a-main-shock-outside-the-network.md).
- **Test:** `tests/seismology/test_regional_s_delay.py` (xfail).
