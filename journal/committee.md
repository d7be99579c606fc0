# One event ID without a server

## Problem

Each quake needs one ID in a connected network, yet every side of a partition with a seismic quorum must alert. A
majority protocol alone gives the first and forbids the second.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the ID comes from | A hash of the rounded origin; consensus | Consensus. First solutions differ by seconds and tens of kilometers, so any rounding has a boundary. Not built. With a prepared leader, agreement took 0.04-0.07 s from the first proposal to the certificate (3 quakes, 5,000 live nodes). |
| Acceptor state | fsync before each vote; memory only | Memory only, so that a slow or failed disk cannot delay an alert. Readmitting a restarted member through a fresh ballot on three others is not sufficient by itself: a slower prepare phase can still count the promise of its previous boot. So a prepare phase expires after 2 s, and a member is readmitted 4 s after its boot at the earliest, unless no majority of voters exists. This was reasoned and simulated, not model-checked. |
| Cancellation against updates from the other side | A sticky flag beside the version; the status inside the version | Inside the version. Tables then merge by maximum, and no receiver needs a second rule. |
| The way down | A fixed tree over all nodes; the routes that picks take up | The routes, because they already fail over in a partition. |

## What an independent review and the random campaign found

| Fault | Fix |
|---|---|
| A cell that rebooted with stopped clocks confirmed its own wrong time and sounded 90 s late. | Announcements carry the sender's view of expiry. |
| After a revocation, old certificates failed verification, and the penalty rate-limited the honest committee (28,948 datagrams in 50 s). A gateway with the newer roster also refused live alerts. | One revoked voter is accepted, with its signature checked. A rejected certificate is penalized once. The first fix skipped the revoked signature, which let two keys forge a majority. |
| Two forged emergency events were merged, and so signed, by the regular committee. | Untrusted groups are linked only 15 s after expiry. Refusing them outright would leave two real minorities unlinked. |
| Ten keys could set any clock by provoking acknowledgements. | Only heartbeat targets count. |
| A member that could send but not receive started a new ballot every 60 ms (seed 4052). | No ballot while most members are overdue, two ballots in two timeouts at most, and counters that follow the clock. |

## Leaders that fail in turn

The random campaign can kill each successive leader at its first `Accept`. Five such failures took 2.5-3.1 s, because each
is visible only after a timeout. The test was first given 0.5 s for each failure beyond the second, on the belief that no
protocol could do better. An independent review refused that, rightly, and the allowance is gone.

| Option | Outcome |
|---|---|
| No leader: the next ID is agreed in quiet time, and any member proposes it | Not built. Two simultaneous quakes compete for that ID, which needs Paxos after all. |
| Deputies that propose under the leader's ballot | Not built. It fails when no leader can be prepared. |
| Each vote carries the request to all members, and all count | Kept. A leader's failure after one datagram costs one hop. It takes up to 20 more datagrams for each version. |
| Replace a leader that is overdue (120 ms) instead of suspected (240 ms) | Kept, during a quake only |
| Candidates outside the regular epoch promise an emergency ballot before their own probe ends | Dropped. It would save about 40 ms, and let any key raise their ballots. |

Leaders that each fail before any request leaves still cost about 0.2 s each.

## Links that are not transitive

With two members unreachable and a third that loses some pairs, nobody reached a majority, while most receivers did and so
refused emergency certificates. Alerts took 3-9 s, until the links recovered. Letting members vote in an emergency epoch
after a deadline would not have helped those receivers. Members now find a path through other candidates; all nine sampled
seeds passed with that.
