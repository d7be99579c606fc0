# Open: the S wave of a distant quake got a second ID in a city's picks file

- **Found by:** the replay tester (a model), in one file of 38,000 nodes that was not kept.
- **Symptom:** the S wave of an M7.1, 55 km outside the city, became an M5.3 under it, 16 s after the first ID. Release 07bd3b8 gave one ID for that file.
- **Cause:** not traced. The fitted score of separation has replaced the rules since that release.
- **Tried:** `benchmarks quakes.distant` gave one ID in each of 12 seeds from 20,002, and in 9 seeds from 30,000 with the magnitude and the distance fixed at those values. Nothing was changed without a failing case.
- **Test:** none for a city. The expected failure of `tests/seismology/test_moveout.py` shows the same error in a small network's file.
