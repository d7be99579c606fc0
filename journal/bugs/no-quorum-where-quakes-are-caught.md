# The console showed no quorum where quakes were caught

**Found by:** the journal of the go-live report.

**Symptom:** Much of a sparse network's map said "No quorum". A cut-off group that could alert was reported in red as having none.

**Cause:** Both asked for four nodes within 7.5 km of one point. A quorum needs only 15 km between any two nodes, and catches quakes
from further away.

**Fix:** A partition is judged by the real rule. An area without nearby nodes says "Distant quorum only" if a node within 30 km is part of
any quorum. Readiness still counts areas by the 7.5 km rule.

The radius was chosen beforehand, and then tried on one generated M4 to M7.5 quake in each of 120 networks of 8 to 21 nodes (seeds from 14000):

| Label at the epicenter | Quakes caught by a replay |
|---|--:|
| Covered | 11 of 11 |
| Distant quorum only (formerly "No quorum") | 89 of 94 |
| No quorum | 2 of 15 |

**Test:** `test_quorum_beyond_the_coverage_radius_is_shown_for_areas_and_partitions`.
