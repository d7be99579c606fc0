# Quakes a few seconds apart share an ID (partly open)

- **Found by:** the `swarm` benchmark, and the history tester (a model) under load.
- **Symptom:** 29 of 533 swarm quakes had no ID of their own. From picks without polarization, as in the catalog's review, far more had none, and an
  M4.3 was published as M6.0.
- **Causes:** a wave could be a later part of the rupture, or its S wave, until the latest time that the uncertain distance allowed, even after S was
  picked. Near the epicenter, a wave's own S picks entered its fit, so it seemed as diffuse as a coda. And in a picks file, a quake kept the distance
  and magnitude from a presumed S wave after that had become a quake.
- **Fix:** a picked S wave ends both intervals. The fit of a vertical wave leaves out its S picks. A wave that a stronger one follows at the time of S is a
  P wave. A quake is estimated again whenever another is confirmed.
- **Result:** on 70 new seeds of `swarm`, quakes without an ID fell from 17 to 4 of 476. As picks files, on the seeds used for tuning, they fell from
  82 to 29 of 462. Many of those IDs come only with the S wave, so late ones rose from 13 to 45. Three magnitudes are over 1 too high, as before.
- **Cost:** of 1,150 single quakes in picks files, 27 have a second ID, against 24 if picks without polarization never count as S.
- **Tried:** letting any rupture that has not decayed in 6 s last indefinitely raised the misses from 28 to 73. Untried: storing the polarization.
- **Open:** a quake within about 5 s of a nearby one, or after one whose S wave few nodes picked. A shared ID can overstate the magnitude: a reviewing
  tester (a model) saw an M3.4 that followed an M2.6 by 4 s published as M5.3 to M5.7 for 6 s. [Masked sites](coda-masks-witnesses.md) can still delay a weak quake.
- **Test:** `tests/seismology/test_identity.py`, with expected failures there and in `test_open_faults.py`.

The rules above have since been replaced by [one fitted score](../separation-score.md). The cases of `test_identity.py` and the three quakes in a picks file now pass.
