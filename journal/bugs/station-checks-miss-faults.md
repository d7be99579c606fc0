# Open: the station checks miss some faults

- **Found by:** `benchmarks.station_checks`.
- **Symptom:** After 20 quakes, a quarter of the stations with a tenfold gain are not flagged. Misplaced stations are
  missed too: [station-checks.md](../station-checks.md#how-many-quakes-it-takes) has the rates.
- **Cause:** A station's ground and its gain scale the peaks alike. Ratios up to 6 are accepted as soft ground, so a
  tenfold gain passes where the ground halves the shaking.
- **No complete fix exists,** because each fault has a sound twin with the same data. A gain of 10 on ground that halves the shaking gives the
  peaks of a gain of 1 on ground that amplifies five times. (On a sensor that keeps gravity, the node's own check finds it.) Quakes that are
  equally far from the true and the listed position give the same times at both. A clone that runs while its original is off sends what the
  original would after its card was restored from an image.
- **Tried:** Lower limits, on seeds 0 to 23 and 10200 to 10223. Each trades misses for sound stations that an organizer would visit in vain, and
  faults are far rarer than in this benchmark. The limits stay.

  | Limit | Faulty stations flagged after 5 quakes | Sound ones, of 3,184 |
  |---|--:|--:|
  | Gain ratio **6**, 5, 4, 3.2 | 110, 118, 126, 128 of 132 with a gain of 10 or 0.1 | 1, 3, 12, 45 |
  | Position evidence **6**, 4, 2 | 20, 26, 35 of 53 that are 8 km off | 0, 10, 60 |

- **Also tried:** More evidence for a position, on seeds 0 to 23 and 12 samples of each real network. One variant adds each station's S pick, relative to its
  neighbors'. Another averages the likelihoods over the site delays and displacements instead of taking the best. None flags half of the stations that are 8 km
  off after five quakes, and each flags more sound ones after 20, so none was adopted. S picks scatter by about a second, which is most of what 8 km adds.

  | Variant and limit | 8 km off, of 43 | 15 km off, of 42 | Sound after 5 and 20 quakes, of 2,835 |
  |---|--:|--:|--:|
  | **Present, 6** | 15 | 17 | 0, 13 |
  | With S, 6 | 16 | 24 | 0, 16 |
  | Averaged, 3 | 18 | 21 | 3, 19 |
  | Both, 4 | 17 | 23 | 1, 15 |
  | Both, 3 | 20 | 25 | 3, 18 |

  A sensor's reported noise cannot separate its gain from its ground either: noise differs 20-fold between models, and the roster names no model.
- **Test:** `tests/seismology/test_missed_station_faults.py` has a gain and a position, both expected to fail.
