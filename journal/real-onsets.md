# Simulated onsets that match real records

Both generators start too weakly and grow too fast, so a rule that is tuned on them may rely on growth that real quakes lack. The finite ruptures spread all their energy over a
scattering pulse of about 0.5 s. An *impulsive* rupture has no weak start, and the energy ahead of its coda arrives directly. The old families are unchanged.

`benchmarks.quakes.onsets`, records within 35 km:

| Split | Source | Quakes | Vertical peak in 0.25 s (m/s²) | Its growth until 1 s | S over P |
|---|---|--:|--:|--:|--:|
| Training | Real | 13 | 0.063 | 2.2 | 2.9 |
| | Rupture | | 0.0074 | 8.8 | 2.6 |
| | Impulsive | | 0.071 | 2.5 | 3.1 |
| Test | Real | 11 | 0.050 | 3.0 | 5.4 |
| | Rupture | | 0.0044 | 9.2 | 2.3 |
| | Impulsive | | 0.086 | 1.8 | 2.8 |

The one fitted value, the direct share, is at its limit of 1. A gain of the P wave was fitted too, came out as 1, and was removed. On the test split the impulsive onsets are twice too strong,
and the S wave is too weak. Late automatic P times may explain a part of the real values. The point source has no such variant, and [weights that were fitted to the new family](realistic-refit.md) were not adopted.
In `identity impulsive`, 50 new seeds with 10 to 100 nodes, all 42 due quakes got one ID in time.
