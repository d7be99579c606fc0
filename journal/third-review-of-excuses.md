# Third review of the checkers' excuses

**Reviewer:** a model that wrote none of the checks. It read `simulation/checker`, `benchmarks/operations` and `docs/simulation.md` at c7abebb.
"Confirmed" means that the promise cannot apply in the excused case. A "crafted history" is a small record that breaks a promise and passes the checker,
while the same record without the excusing fault fails. It shows a gap in the checker, not a failure of the product. The other verdicts are from reading.

## The history checker

| Promise | Excuse | Verdict | Reason |
|---|---|---|---|
| 1 | A pick on a destroyed disk may be missing if it was not yet uploaded. | Confirmed | No other copy exists. |
| 1 | A pick that the record lacks counts as genuine within 2 s of its node's kill. | Confirmed | The kill can come between the pick and its recording. |
| 1 | A pick need never be saved if its node is killed at any later time. | Confirmed only just before the kill, or during a disk fault | The promise covers saved picks. But the checker asks for neither condition: in a crafted history, a kill 180 s later excused the pick. |
| 2 | Noise may be among the four picks, if three of the up to six are a quake's. | Confirmed | The promise asks for times that fit one wave, and that is checked. No node knows the cause of its pick. |
| 2 | The picks may differ from one wave by 1 s. | Confirmed | Real arrivals scatter that much. It follows that this test cannot reject simultaneous picks; the verdict on false alerts does. |
| 2 | Drills need no evidence. | Confirmed | They are labelled and ordered by an operator. A real quake that is sent as a drill fails as missed. |
| 3 | Picks that fit no wave do not qualify. | Confirmed | Promise 2 forbids an alert for them. |
| 3 | A pick does not qualify if its node is unreachable at any time in the next 1.5 s. | Confirmed for the deadline. **Not confirmed** for the alert | The picks stay live for 30 s, but nothing is due once the nodes are back. Crafted histories passed with no alert at all for an M5: one of four nodes dropped out for 0.1 s, or all twelve were offline or split until 5 s after the P wave. The fault campaign has separate cases for held picks. |
| 3 | Quarantined, moving and enrolling nodes do not count toward a quorum. | Confirmed | The roster excludes them, or has another position. |
| 3 | Below M4, only picks from 0.1 s before to 1 s after the true P wave qualify. | **Not confirmed** | The promise names no magnitude. In a crafted history, twelve picks that were 2 s late and fitted one wave needed no alert at M3.9, but did at M4.0. The checker cannot tell such picks from noise, which limits the check, not the promise. |
| 3 | Nodes within a radius of 1 km have no deadline, and need to alert only for an M5 or more within 20 km. | **Not confirmed** | It is a trade against false alerts from buses, and an open bug with an expected failure. |
| 3 | An alert has left when its first receiver outside the committee has it, or one inside if no other is reachable. | Confirmed | It left no later. |
| 3 | The 30 s apply to the first four picks, and to a receiver's first warning. | Confirmed | Those picks trigger the alert, and an update starts no warning. |
| 3 | A subscriber that was down until the expiry, and an enrolling node, need no warning. | Confirmed | No warning may start later, and the roster lacks that node. |
| 3 | A connected receiver has 2 s after the first one. One with an outage has 4 s of contact, and its subscriber 4 s more, so a return just before the expiry is excused. | Confirmed | The 1.5 s end when the alert leaves. A returning node needs time to learn of it. |
| 3 | A member that cannot receive counts as offline. Gateways have no P arrival. | Confirmed | Nothing can reach the former, and the latter have no sensor. |
| 3 | A member that cannot send need not act on an emergency alert. | **Not confirmed** | It has the alert and stays silent. That is a trade against forged alerts, and an open bug with an expected failure. |
| 3 | A cancellation before a receiver's deadline excuses its warning. | Confirmed | A cancelled alert must not sound, and cancelling a true quake without an order fails by itself. |
| 3 | On busy cores, tests in real time allow an alert, warning or siren 3 s more. | **Not confirmed** | It is a limit of the test machine. Both runs of this review measured busy cores, so expect it to apply in CI. For a quorum of late picks even the 3 s are not checked: a crafted alert passed 20 s late. Campaigns and virtual runs do not make this excuse. |
| 3 | No verdict covers the 2 s from the first P wave, the S wave, or whether a version alarms. | **Not confirmed** | The network is meant to warn before the S wave. That is impossible only near the epicenter. These are measured, and late alarms are an open bug. |
| 4 | A second ID passes if the committee's majority was out of reach for 0.2 s in the 4 s before it. | Confirmed only if its issuers lost that majority and did not know the first ID | They must then alert, and cannot know of the other ID. **The checker excuses more.** Crafted histories passed in which only the first receiver, an ordinary node, was cut off for 0.3 s, and in which every issuer of the second ID had held the first for 6 s. |
| 4 | For an ID that is first received as merged or cancelled, any such loss since the first P wave counts. | **Not confirmed** | The record lacks the time of issue. That limits the check, not the promise. Such an ID warns nobody. |
| 4 | One regular committee may issue two IDs if its majority was killed in the last 120 s, and was also out of reach as above. | **Not confirmed** | Those members forgot their votes because the design keeps them in memory. The guarantees list it as an exception. |
| 4 | A restarted receiver may get its last version again, and an older one after losing its disk. | Confirmed | A repeat is no decrease, and without the disk it is a new receiver. |
| 4 | A restarted receiver may name its warning after another ID of the quake. | Confirmed for nodes with sirens and for subscribers. **Not confirmed** for gateways | Sirens are checked across restarts, and a restarted subscriber is a new client. No campaign checks a gateway's own outputs across a restart. |
| 4 | A receiver that is killed before linking is due need not see the link. | Confirmed if it stays down. **Not confirmed** if it returns | A node keeps its siren history, and a gateway its alert history, so the duplicate outlives the process. A crafted history passed with a restart 10 s before the healing. |
| 4 | A further partition, or an outage of the receiver or an issuer, suspends the 60 s for linking. | Confirmed | The network has not healed for that receiver. |
| 4 | An ID that only revoked nodes received needs no link. | Confirmed | The network never saw it. |
| 4 | Failed links and a partition together count as a further partition. | Confirmed | No path is left. |
| 4 | The catalog may have one event of its own for a quake without an alert, within 3 s of its origin. | Confirmed | Late picks may update the catalog. |
| 4 | The consensus invariants use the product's `is_same_quake`, and excuse killed members and resets. | Confirmed | They only add to the history checker, which uses the true quakes. |
| 5 | Dead nodes count toward a side's quorum, only lasting partitions count, and subscribers are skipped. | Confirmed | Picks can precede a death or cross a shorter partition. The evidence of every alert is checked anyway. |
| Siren | A kill within 0.5 s of a siren, or a lost disk, excuses a repeat. | Confirmed | Running a command and recording that cannot be atomic. |
| Siren | A version that arrives in its last 0.5 s need not sound. Nor need a node that was killed after each receipt and could not catch up. | Confirmed | A command takes time to start, and may not start after the expiry. |
| Siren | A siren has no deadline if a pause or kill came within 1 s of each receipt. | **Not confirmed** | Only the fault's duration is unavoidable. In a crafted history, a pause of 0.1 s excused a siren that was 19 s late. |
| Siren | A siren's expiry is the latest of any version of the quake. | **Not confirmed** | In a crafted history, a siren passed 0.7 s after the expiry of its node's only version, because another node had one with later picks. |
| All | Virtual runs have no log, catalog, subscriber or siren. | **Not confirmed** | It is a gap in coverage. Only runs on real processes check those. |
| All | A verdict that checked nothing passes in `simulate` and in a virtual seed. Percentiles omit absent alerts. | Confirmed | Nothing happened that the promise covers, an absent alert fails by itself, and the campaigns on real processes require coverage. |

## The operations campaign

| Excuse | Verdict | Reason |
|---|---|---|
| A pick made after `revoke` or `replace` began may be an unverified record, and a revoked node's liveness snapshots may too. | Confirmed | Its key may be stolen. The pick must still be kept, with its values unchanged. |
| A revoked node counts as offline from the command on. | Confirmed | It is no longer a member. |
| The warning IDs of nodes on releases 0.1 and 0.2 are derived from the true quake. | Confirmed | They log none. Their sirens are checked. |
| A kill is recorded at the signal and at the exit, and a healing is an interval. | Confirmed | The true instant cannot be observed from outside. |
| A moved node is two stations. | Confirmed | The checker has fixed positions. Its sirens are checked across the move. |
| Quakes within 5 s of shadow mode are left out. | Confirmed | None is played then. A change of mode during a quake is therefore untested. |
| The picks of new, moved and released nodes need not count for 12.5 s, and those of quarantined and revoked ones still may. | Confirmed | A roster needs time to spread. |
| A partition or an unreachable catalog extends that time, until 4 s after every member has the roster. | Confirmed while a member that holds a role lacks it. Otherwise **not confirmed** | One ordinary node that lacks it extends the time for all. The record does not say who held the roles. |
| A member with an outage during a drill or cancellation, or in the 5 s after it, need not get it. Nor need a subscriber that restarted since the warning. | Confirmed for the deadline and the restart | Whether a member catches up later is not checked here. A restarted subscriber is a new client. |
| Streams may name nodes until an upgrade is finished. | Confirmed | Earlier releases need that evidence. |
| A pick counts as saved if the log has it. The node's own count is compared only if it was read 5 s before the end, with no kill, pause or move. | **Not confirmed** | The last reading is never used, because it is taken after the end time. A trial that converged at its first check used 0 of 13 readings. Gaps in sequence numbers are checked, and `simulate` checks each pick. |
| The roster poll is 5 s, links have no delay, and quakes are M4.1 to M4.4. | **Not confirmed** | It is a gap in coverage. |

Five of the gaps that the crafted histories show were [closed afterwards](bugs/checker-excuses.md#after-the-third-review).
