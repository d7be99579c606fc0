# Keeping the update before the coda made real magnitudes too high

- **Found by:** the release's own measurements. The share of real records whose last magnitude is over 0.8 too high rose from 12% to 22% with [that change](../magnitude.md#the-coda-lowered-the-last-magnitude).
- **Cause:** the change discarded the update from the coda altogether. A deep or distant real quake of M4 to M6 also shakes for 12 s, and only that update shows that it ends sooner than a great rupture.
- **Fix:** a long record's duration and decay are the weighted geometric mean of both updates, with a quarter of the weight on the later one.
- **Cost:** the median error of simulated long ruptures goes from −0.03 to −0.25, at the same RMS error.
- **Remaining:** 18% are still over 0.8 too high, so less than half of the rise is undone. The amplitude model was not refitted, since that changes the first seconds, to which the alarm rule is fitted.
- **Test:** `test_only_a_long_record_ends_before_its_coda`, whose expected record for a coda changed with the rule.

The options on the training split, with 10 to 40 nodes and seeds from 1,000. Each cell has the RMS error, and the counts over 0.8 too high and too low.

| For a record in its coda, use | 145 `real` | 40 `long` | 50 `inside` | 30 `deep` |
|---|---|---|---|---|
| The update before it (before) | 0.60, 14, 10 | 0.42, 0, 3 | 0.40, 0, 1 | 0.50, 1, 1 |
| The latest update | 0.56, 5, 13 | 0.77, 0, 14 | 0.60, 0, 10 | 1.11, 0, 17 |
| The earlier one only from 11 s on | 0.60, 13, 10 | 0.42, 0, 3 | 0.49, 0, 5 | 0.51, 1, 1 |
| The last one with half of its peak | 0.67, 21, 10 | 0.39, 0, 3 | 0.42, 0, 1 | 0.45, 1, 0 |
| The earlier duration, and a fifth of the weight on the later decay | 0.54, 5, 10 | 0.50, 0, 4 | 0.53, 0, 5 | 0.55, 0, 5 |
| **A quarter of the weight on the later update** | 0.55, 8, 10 | 0.44, 0, 3 | 0.44, 0, 2 | 0.47, 0, 3 |

On the test split, with seeds from 50,000, before and after:

| Family | Cases | RMS error | Within 0.4 | Over 0.8 too high | Over 0.8 too low |
|---|--:|---|---|---|---|
| `real` | 189 | 0.70, 0.61 | 78, 90 | 43, 34 | 5, 5 |
| `long` | 50 | 0.45, 0.44 | 33, 33 | 1, 0 | 1, 1 |
| `inside` | 49 | 0.40, 0.42 | 31, 29 | 1, 0 | 0, 1 |
| `deep` | 30 | 0.48, 0.44 | 17, 19 | 3, 0 | 0, 1 |
| `outside` | 41 | 0.59, 0.54 | 21, 21 | 2, 1 | 4, 5 |
| `damage` | 40 | 0.47, 0.47 | 28, 27 | 0, 0 | 3, 3 |

Misses and second IDs did not change. Twice the stated uncertainty covers 182 of the 189 real errors, against 177.
