# The operations campaign excused failures

**Found by:** three reviewers of the checkers (models). The verdicts are those of the last, at 6f48007.

| Excuse | Now |
|---|---|
| A revoked or replaced node's undelivered picks were booked as a lost disk. | All from before the command must be catalogued. A node that was off returns at the end to deliver them. |
| A revoked node's picks could stay unverified. | Only those made after the revocation may, as the guarantees say. |
| No alert was expected from a node for 3 s after each start. By mistake, the roster's spread time was added, which made it at least 15.5 s. | Removed, after [the warm-up was shortened](picker-blind-after-start-or-gap.md). |
| A node's warning ID was derived from the true quake. | Nodes log their own. |
| New, moved and released nodes were exempt until 12.5 s had passed without a fault on any member. | Only a partition, or a catalog that no member reaches, extends the 12.5 s. |
| Quakes paused while a committee member was replaced. | They continue. |
| Picks made after `revoke` or `replace` began could be missing. | Each must be catalogued, or kept as an unverified record. |
| A pick that was acknowledged but never written could not show. | A gap in the sequence numbers of one boot fails, and so does a cited pick that no log has. |
| Any fault restarted the 12.5 s of a roster's spread. | It extends them only until 4 s after the last member has logged that version. |
| The first and last picks of a boot could not show as unwritten. | The log must have as many as the node's `picks_total` metric, which is read before each operation of `mixed` and 10 s before the final check. |
| A trial could pass without exercising a verdict. | It fails. |

These remain:

| Excuse | Review | Reason |
|---|---|---|
| A revoked node's liveness snapshots may stay unverified. | Confirmed | Its key may be stolen, and promise 1 covers picks. |
| The warning IDs of nodes on releases 0.1 and 0.2 are derived. | Confirmed | They log none. Their sirens are checked. |
| A kill is recorded at the signal and at the exit, and a healing is an interval. | Confirmed | The true instant is not observable from outside. |
| A moved node is two stations. | Confirmed | The checker has fixed positions. Its sirens are checked across the move. |
| Quakes within 5 s of shadow mode are left out. | Confirmed | None is played then, so a change of mode during a quake is untested here. |
| The picks of new, moved and released nodes need not count for 12.5 s. | Confirmed | A roster needs time to spread. |
| A partition, or a catalog that no member reaches, extends those 12.5 s while some member lacks the roster. | Narrowed since | A pick counts only if the holders of the roles have that roster too, and any node can become one. Of these nodes, only a new one is also excused from being warned. |
| A boot's picks since the last reading of its metric cannot show as unwritten, unless a later pick or an alert reveals them. A moved node's readings are not used. | Narrowed since | The unchanged node acknowledges no single pick to the outside. `quakemesh simulate` checks each with a hook. |
| The roster poll is 5 s, links have no delay, and quakes are M4.1 to M4.4. | Not confirmed | **A gap in coverage.** The test machine's kernel lacks `netem`. The other campaigns have delay and other magnitudes, but not these commands. |

**Test:** `tests/checker/test_operations_promises.py`, and `python -m benchmarks.operations`.
