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

## Separating by picks instead of by position

The fault campaign still warned twice (seeds 40718, 40924). After a failover, an associator with part of the backlog
fitted one wave to the S picks near the source and the P picks far from it: 14 to 20 km off, with σ 1.2 km. The rule
"well-located solutions 14 km apart are two quakes" then split the event. The same rule was too weak for real pairs.
`benchmarks/detection/identity.py` reproduces the split at 0.6 core-seconds per quake, against 4 to 100 s per campaign seed.

A solution alone cannot show that it is such a mixture, but the picks can. So the position rule was removed, and a
detector that has seen both waves tests their picks and marks the second solution (`separation_ms`).

| Tuning seeds | By position | By picks |
|---|---|---|
| Quakes with a pair of fragments that do not match | 12 of 300 | 1 of 300 |
| Two quakes, 1,000 nodes citywide: no ID, or merged later | 13 of 50 | 1 of 50 |
| Two quakes, district layout | 12 of 30 | 2 of 30, 0.3 and 0.6 s apart |
| Main shock after a foreshock, district layout | 5 of 30 | 0 of 30 |

| Attempt | Result |
|---|---|
| Marks in a city of several districts | 3 of 16 pairs at 5,000 nodes got a third ID: the mark also separated a passing wave from its own event. Cities use no marks: 0 extra, 1 of 16 without an ID. |
| The other quake's whole onset in the mark | Not built. The largest certificate had 10 spare bytes. An interval takes 3. |
| Telling S from a second P by how site delays scale | Not built. Clock errors scale as a second P does, so every S wave could split. |
| Ignoring sites whose pick the first track claimed | The second quake's median delay fell from 1.5 s (30 seeds) to 1.05 s (50 seeds). |
| Replacing a false track only by one with 4 times the sites | Not enough: it took one band of the next quake, and 15 of 46 stayed 13 to 44 km off. A global search when the fit is poor: 0 of 46. |

On 500 further seeds, 5 failed. Two led to fixes: a track of the S wave separates nothing, and a solution that explains
the other's onset is never separated by precedence. Three were coda picks at a detector without any history. The
benchmark was then changed to give a late detector the alert, as the mesh does, except for each quake's first fragment.
It then failed on 0, 0 and 3 of 1,000 quakes, those three in such first fragments.

## Evidence

Noise just before the P wave became the signed evidence in about 1 campaign seed in 1,000. Of 2,800 generated quakes
with a burst nearby in time, these had under three true picks as evidence:

| Order of preference | Cases |
|---|---|
| By arrival, skipping the first third | 35 |
| Smallest residual | 14: the burst distorts the fit |
| Latest first | 10 |
| Latest first, 10 km apart if possible | 8, but more with one false pick (69 against 43) |
| Late, with a residual near +0.3 s | 5. In all five, the true picks formed no quorum. |

## Links

Groups stopped growing at 9 IDs, so a tenth stayed active. A limit of 20 failed the test that floods the committee with
forged IDs, which left a third active event. The limit now applies only until the event has long expired.
An update that the committee never saw could outrank the linking version (seed 5061), which now skips 100 revisions.
A forged certificate that arrived during the vote released the reserved ID, and the leader issued a second one; only a
trusted certificate releases it now.
