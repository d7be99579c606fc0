# Associators that restarted in the coda lowered a large quake's magnitude

- **Found by:** the history tester (a model), on 10 real nodes.
- **Symptom:** an M6.6 was published as M6.9. Two or three associators restarted at 24.5 s, and the last version said M5.1 to M6.2 (6 of 6 runs).
- **Cause:** aggregators keep only the latest update of each pick. The duration of the strong shaking was known only to the old detectors, so a new one fitted the coda alone. With signed picks only, it fitted the peaks at the triggers.
- **Fix:** a proposal says whether its detector received the picks over 3 s late. The committee does not let such a detection lower the magnitude, unless it is more certain and most of its records are at most 6 s long, so that no update has replaced
  an informative one. The rule is at the committee because a restarted associator can propose before it knows the certificate. Where other districts have complete records, the estimate comes from those.
- **Cost:** one byte in a proposal. After a takeover, an overestimate of a long record stays.
- **Test:** the last two tests of `tests/seismology/test_last_magnitude.py`.

A new detector took over at a random time from 3 to 28 s, in 160 quakes with 10 to 40 nodes. "Lowered" counts the takeovers that ended over 0.4 below both the truth and the certified magnitude.

| A backlog may lower the magnitude | `long`: lowered of 111 | `inside`: of 167 | `real`: of 149 | `real`: over 0.8 too high |
|---|--:|--:|--:|--:|
| Always (before) | 14 | 37 | 8 | 8 |
| If more certain | 8 | 26 | 7 | 12 |
| If twice as certain | 1 | 5 | 0 | 29 |
| If more certain, with short records (chosen) | 1 | 6 | 1 | 29 |
| Never | 0 | 0 | 0 | 35 |

"Never" would leave an M3 at its first estimate of M4.5 ± 1. A detector that never restarts is over 0.8 too high in a quarter of the `real` cases.
