# The operations campaign excused failures

**Found by:** the reviewer of the checkers (a model).

| Excuse | Now |
|---|---|
| A revoked or replaced node's undelivered picks were booked as a lost disk. | All from before the command must be catalogued. A node that was off returns at the end to deliver them. |
| A revoked node's picks could stay unverified. | Only those made after the revocation may, as the guarantees say. |
| No alert was expected from a node for 3 s after each start. By mistake, the roster's spread time was added, which made it at least 15.5 s. | Removed, after [the warm-up was shortened](picker-blind-after-start-or-gap.md). |
| A node's warning ID was derived from the true quake. | Nodes log their own. |
| New, moved and released nodes were exempt until 12.5 s had passed without a fault on any member. | Only a partition, or a catalog that no member reaches, extends the 12.5 s. |
| Quakes paused while a committee member was replaced. | They continue. |

These remain:

| Excuse | Reason |
|---|---|
| A revoked node's liveness snapshots may stay unverified. | Its key may be stolen, and nobody else signs them. They are kept, and no promise covers them. |
| The warning IDs of nodes on releases 0.1 and 0.2 are still derived. | They log none. Their sirens are checked. |
| A kill is recorded at the signal and at the exit, and a healing is an interval. | The true instant is not observable from outside. |
| A moved node is two stations. | The checker has fixed positions. Its sirens are checked across the move. |
| Quakes within 5 s of shadow mode are left out. | None is played then: quakes pause for 12.5 s before it and 42.5 s after it. The margin covers the error of an origin time. |
| A pick counts as saved when it is found in the log. | The unchanged node has no outside acknowledgement. `quakemesh simulate` checks that with a hook. |
| The roster poll is 5 s, links have no delay, and quakes are M4.1 to M4.4. | These are the workload. The other campaigns cover delay and other magnitudes. |

**Test:** `python -m benchmarks.operations`
