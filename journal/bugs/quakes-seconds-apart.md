# Open: quakes a few seconds apart share an ID

- **Found by:** the `swarm` benchmark, and the history tester (a model) under load.
- **Symptom:** 29 of 533 swarm quakes have no ID of their own. From picks without polarization, as in the catalog's review, three quakes 6 s apart got
  three IDs in only 3 of 40 cases, and an S wave that was taken for P overstated a magnitude by up to 1.
- **Cause:** the traced quakes begin 4 to 6 s after one nearby, before its shaking has decayed, as does the second part of a long rupture. A stored
  pick has no polarization, so there they also resemble the S wave.
- **Tried:** nothing that separates them without splitting ruptures. In the other direction, letting any rupture that has not decayed in 6 s last
  indefinitely raised them from 28 to 73. Such a rupture is now bounded by its magnitude plus 2σ instead of 1σ, which cost one of the 533. Untried: storing
  the polarization.
- **Test:** expected failures in `tests/seismology/test_identity.py` and `test_open_faults.py`.
