# A bus, or other noise, in a quake's coda raises a second warning

- **Found by:** the random fault campaign (seeds 9602470, 9700226, 9701457, 9702845 and 83101203). The seed tester (a model) traced it to the [third
  fit](../decision-refit.md).
- **Symptom:** a burst 4 to 10 s after a quake becomes a second event. Sirens, returning power and other noise do so far more often in small networks.
- **Cause:** the training cases joined the picks of a quake with those of noise on a quiet sensor. The picker sees the sum of the waveforms, so noise
  in a coda seems strong and seems to grow, which in training only second quakes did.
- **Repair:** the commit "Decide in a coda with weights fitted to summed waveforms". Four new features describe the earlier shaking at a candidate's
  sites. `train-coda` continues the fit from the present weights, on 720 seeds of bursts, 500 of other noise (`benchmarks/decision/overlaps.py`) and
  4,000 general ones, in about 6 core-hours. The result applies only where an earlier quake has shaken those sites. The tracker changed during the
  extraction, so the script gives equivalent weights, not the same bytes.
- **Acceptance:** a fit is accepted only if late and missed quakes do not increase. The weights alone raised them from 503 to 510 of 1,764, and were
  reverted. But in 67 of 108 traced cases the model had confirmed the second quake, and [the first had absorbed it](quakes-seconds-apart.md). With that
  repaired, the weights were restored. The criterion was fixed before the run in the last table: no more late or missed quakes, no more missed ones, and
  at most a quarter of the false detections.
- **Open:** about 1 in 100 other noises in a network of under 100 nodes.
- **Tried:** the continued weights for all candidates: they did not repair a [burst just ahead of a quake](burst-ahead-of-a-quake.md). Without the
  cases of other noise, 151 of the 1,970 below remained. Without a limit on the gain in log odds, late or missed quakes fell from 262 to 254 of 751
  others, but two buses passed in recorded seed 3000203. They still did with twice the weight on bursts, and with a limit of 2. The limit that fades
  with the coda was chosen after that, on the validation seeds, as were the weights of the cases.
- **Test:** `tests/seismology/test_coda.py` and the five seeds in `tests/mesh/regression_seeds.txt`. `test_open_faults.py` has the open case.

| Unfitted seeds | Cases | Earlier weights | With the coda weights alone |
|---|--:|--:|--:|
| Validation, the model alone: bursts accepted | 4,899 | 84 | 5 |
| Other noise accepted | 1,970 | 206 | 17 |
| Second quakes late or refused | 2,079 | 161 | 127 |
| Test, the whole detector: bursts detected | 2,666 | 23 | 1 |
| Other noise detected | about 1,650 | 105 | 4 |
| Second quakes late or without their own detection: `overlaps` | 1,021 | 275 | 270 |
| The same: `coda-noise` | 743 | 228 | **240** |
| Of both, without their own detection | 1,764 | 392 | **396** |

The test used 100 seeds of each case set from 1001000, and 130 from 1002000.

| 230 new seeds of each case set, from 1003000 | Cases | 934d247 | With the weights and the tracker's repair |
|---|--:|--:|--:|
| Bursts detected | about 2,680 | 24 | 0 |
| Other noise detected | about 1,650 | 117 | 16 |
| Second quakes late or missed: `overlaps` | 1,074 | 304 | 275 |
| The same: `coda-noise` | 664 | 227 | 193 |
| Of both, missed | 1,738 | 426 | 338 |
| Of both, late | 1,738 | 105 | **130** |

A second run on these seeds, after further changes to the tracker (5088aa0), differed only in having 334 missed and 134 late.

## Each second quake

The same 1,738 second quakes, by their result with 934d247 (rows). Each cell has the count with f0a7e1c, and then with the later changes for
[masked sites](coda-masks-witnesses.md) and [moveouts](s-wave-taken-for-p.md) (295e778).

| With 934d247 | On time | Late | Missed |
|---|--:|--:|--:|
| On time | | **13, 12** | **8, 9** |
| Late | 16, 19 | | 2, 4 |
| Missed | 68, 88 | 34, 31 | |

The late ones rose mainly because missed quakes became late. In total, 320 are now missed and 125 late, against 426 and 105.
**But 21 that were on time are late or missed, as before those changes.** With f0a7e1c, the coda weights refused 13 of the 21, and the first quake absorbed the other 8.

Giving the quiet weights more say only trades those for noise. On 330 of these seeds and 270 of the `swarm`, `sequence` and `pair` families:

| The quiet weights count | Second quakes better | Worse | More false events |
|---|--:|--:|--:|
| For 30% of the difference, if they are higher | 9 | 3 | 12 |
| In full, if the earlier peak is under about twice the new one | 7 | 1 | 26 |
| In full, if the new peak exceeds the coda by 0.2 m/s² | 5 | 1 | 10 |

`test_open_faults.py` has five second quakes that 934d247 handled better: `aftershock` 8200012 and 7700012, `pair` 8200014 and 7800008, and `sequence` 7700106.
The coda weights refuse or delay four, with log odds 6 to 10 below the quiet ones. They confirm the last one sooner, as a diffuse wave, which the first quake absorbed until [a later repair](s-picks-hide-a-weak-quake.md).

## Updates that never arrived

In seed 86001134, most picks of two bursts still had no update after 1.5 s, and amplitudes of up to 3.5 m/s². In a coda the picker measures a trigger on the whitened signal, which amplifies an impact's high frequencies
many times. Its updates have the lower, true peak. Associators ordered the records of a pick by their peak, so they kept the trigger and dropped each update. No replay could show that.

Any update now outranks a trigger (`test_update_replaces_a_trigger_whose_whitened_peak_is_higher`). Ordering by duration alone would let one aggregator choose the agreed peak. The signed pick still has the
inflated amplitude. With this and [a further fit](../realistic-refit.md#in-a-coda), seeds 86001134 and 86000246 pass. [The results](../details/detector.md#noise-in-a-coda) have the remaining rate.
