# Why the operations campaign missed quakes and was late

**Found by:** the campaign. Each failure below was traced with the associators' snapshots, which date their first proposals.
The failures of earlier runs were not repeated exactly, because each trial has new keys.

| Failure | Cause | State |
|---|---|---|
| The upgrade from 0.1.0 missed 3 of 35 quakes (seed 7900). | Each time, the one upgraded associator proposed the quake, and the two on 0.1.0 did not. The same trial on 0.1.0 alone missed 2 of 30. | It ends with the second associator's upgrade. Accepting one proposal was rejected, because one stolen key could then raise an alert. |
| In virtual time, two sides of a partition alerted after 2.8 and 3.3 s (`benchmarks.operations.virtual 311 1 --only partition`). | In the first, two associators started 0.1 s before the P wave. Their backlog showed no decay of the previous quake, so they took the new one for more of its rupture. | Fixed in the tracker |
| Alerts took 1.53 and 1.57 s (`mixed` 8404). | The 32 processes shared two cores with other work. In those 4 s, a member waited 1.8 and 2.3 s for a core; the median of all quakes was 1.35 s. | Saturated CPUs delay alerts. `trial.log` now has this wait for each quake. It excuses nothing. |
| An alert took 1.85 s (`mixed` 8405). | Probably the same: the catalog started, and every member installed a roster, during the P wave. With such a roster change in virtual time, 32 alerts took at most 0.76 s. | As above |
| Alerts took 1.61 and 1.71 s (`mixed` 8406), the second with no fault. | Each was an M4.1 in the coda of an M4.25. Only 6 nodes picked in the first 0.5 s, and the first version had 10 sites. The first also had a new partition. | Open |
| An alert took 1.55 s (`mixed` 8406). | Six nodes were paused 1 s before the P wave, and a member waited 2.1 s for a core. | Not separated from the load |
| Two quakes were missed while all nodes were starting (`mixed` 8406 and 8407). | In 8407, only one node picked the P wave: [a picker needs 0.5 s](picker-blind-after-start-or-gap.md), formerly 3 s. In 8406 six did, and two associators proposed 2 s apart, one of them a substitute, while members waited 3.8 s of 4 for a core. The checker reported it as 18.9 s late. | Open. Why those two proposals gave no alert is not known. |

These trials passed, each on two cores: `upgrade` from 0.2.0, `reset-lost-committee` (three times), `restore-after-revocation` (twice),
`restart-before-switch`, `enroll-before-switch`, `move-witness`, `shadow-mode`, `smoke`, and one of five `mixed` trials. They ran on several commits.
