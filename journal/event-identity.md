# Telling one quake from two

## Problem

Dozens of districts detect one quake separately. Their first hypocenters can be 40 km and several seconds apart, and
some see only the S wave. A split warns everyone twice; a wrong merge can hide a main shock behind its foreshock.

## Choice

Solutions are matched by onset, which is measured, and not by hypocenter. When in doubt they merge, and the merged
event's magnitude rises. Counts are from tuning seeds.

| Attempt | Result | Change |
|---|---|---|
| S-minus-P limit from the distance plus 2 σ | In a 6 km network, the S wave split 8 of 48 outside quakes and 5 of 48 deep ones | Log-normal limit, and the next wave is S if S is missing: 0 of 40 each. It merges 4 of 40 main shocks 5 to 12 s after a foreshock there |
| Onset as the mean of the 16 earliest picks | The center of a ring of picks has the wrong time. Suspected in one split, not reproduced | Mean of 4 adjacent picks |
| Ignoring receipt times | 1,900 adjacent nodes with slow clocks started a second event in 2 of 8 | A wave that matches a known event only by receipt time is not reported: 0 of 8 |
| Absorbing everything from P to S, matching by onset alone | At 40 nodes, an M6.5 8 s after an M4 elsewhere got its own ID in 18 of 40; most others stayed at M4 | Well-located solutions are compared by position, and the gap between P and S is searched: 32 of 40. In the other 8 the magnitude rises to 5.7 or more |
| "A small uncertainty means a true epicenter" | Wrong. A patch of early sites imitated a shallow source, σ 0.9 km, 17 km from the true one: 2 splits in 30 at 38,000 nodes | The uncertainty includes such a false focus, and a wave that arrives with a known P or S is never separate: 0 of 20, including those two |

## Magnitude near saturation

Plain inversion gave M8.0 for an M6.5 under a small network, because amplitude saturates near the source. A
Gutenberg-Richter prior with a source scatter of 0.12 log units gave 5.6 to 6.1 in three such cases. 0.07 gives 5.9
to 7.1 and was kept, since an underestimate is the worse error.
