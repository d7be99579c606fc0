# A failover in one timeout

## Problem

Without the committee, an alert took 2.5 s at a round trip of 200 ms, and the last siren of 12,000 real nodes waited 7.5 s. A trace at 300 ms showed three timeouts of 1.3 s: the
leader's, the standbys', which began 0.5 s later, and after the alert the receivers'. Every receiver also sent up to 20 probes to the committee at the peak of the quake, and that load stretched its own timeout.

All runs are virtual. `benchmarks.consensus.failover` has 50 nodes. Its samples are small, so differences of under about 0.2 s on home links are noise.

## The alert

Three committee members are killed at the P wave. Each row adds to the one above it (seeds 1 to 6 in the first two rows, and 1 to 8 after that).

| Change | Home links, s: p50 / max | 300 ms, s: p50 / max |
|---|---|---|
| None | 1.18 / 1.36 | 2.92 / 3.52 |
| Attempts three and four follow the second at 60 ms | 0.92 / 1.50 | 3.39 / 4.48 |
| That timeout waits for the node's check of its own link | 1.10 / 1.56 | 2.32 / 3.05 |
| Followers need one miss, and the leader prepares during its timeout | 0.86 / 1.23 | 1.83 / 2.52 |
| The leader also prepares during a detection, and waits *T*/4 for a promise | 0.89 / 1.92 | 1.73 / 2.49 |
| **Not kept:** warm standbys, which probe the members from the first sign of a quake | 0.71 / 1.57 | 1.92 / 2.48 |

- **A wrong first version:** the short waits counted as misses of the probes by which a node checks its own link. Nodes took themselves for isolated, and suspected nobody.
- **A cost that a test found:** with two members down, one lost datagram made the leader abandon its regular ballot. It now prepares early only if one loss cannot explain the silence.
- **Warm standbys** (820076e) gained nothing consistent, since a standby's one miss now overlaps the leader's timeout anyway. They cost 7% more datagrams on home links without any fault, and noise would start them too.
- **Not built:** gateways that count emergency votes would save half a round trip, but could publish an ID that the members would have discarded as a second one.

On new seeds (101 to 109), before these changes and after them and the other changes of the mesh up to d2b7d1a:

| Links, fault | Alert, s: p50 | Late runs of 9 | Alert to the last node, s: p50 |
|---|---|---|---|
| Good, all five killed | 0.29, 0.27 | 0, 0 | 0.59, 0.04 |
| Weak boards, all five killed | 0.76, 0.73 | 0, 0 | 1.10, 0.36 |
| Home, three killed | 1.30, 0.83 | 2, 0 | 1.08, 0.31 |
| Home, all five killed | 1.79, 1.56 | 8, 5 | 0.96, 0.85 |
| Home, partition | 0.61, 0.68 | 4, 1 | 0.27, **0.78** |
| 300 ms, three killed | 2.63, 1.86 | 8, 8 | 1.65, 0.31 |

The slower delivery in a partition on home links was not traced.

## The receivers

Seed 805 of the dense campaign kills all five members under 2,000 nodes, with 130 on each core at half speed. Times are from the first P wave to 99% of the nodes that were warned within 4 s, in one run each.

| Evidence that the majority is away | Time, s | Datagrams per node in 4 s | What a forgery needs, besides four picks |
|---|--:|--:|---|
| Each receiver's own probes | 3.90, and 14% later (7.25 in all) | 63 | A receiver that is cut off |
| Notices of two replicas | 1.76 | 43 | Two replicas, for the tiers below them |
| Signed evidence alone: three voters among the 30 witnesses (e5e1a5a) | 1.22; 1.45 in a later run | 40 | Three of 30 keys, for the whole city |
| **Kept:** two notices, or one and those votes | 1.52 | 41 | Two replicas, or one and three witnesses |
| The same, or those votes and one missed probe (347a3e4) | 1.59 | 40 | Three witnesses and one lost datagram |
| For comparison, no fault (seed 800) | 1.05 | 32 | |

Signed evidence alone is fastest, but the witnesses are ordinary nodes, and it would also let a side's false alert through when a partition heals. With notices alone, four of six associators took over 2 s in one run, and a cell needs two of them.

- **A mistake:** accepting one missed probe looked as harmless as it is for a follower. But a forger can retry for free, and a deceived replica vouches for all below it. With two members down and 2% loss, the first attempt warned 203 of 209 members.
  Its test had no loss. That route was removed.
- **A certificate overtook its notice,** and then every node probed anyway. The announcement now counts as a notice.
- **A regression:** a node that trusted its aggregators no longer carried the alert to a majority that only it could reach. It now sends six digests, and only to members outside the emergency epoch, so the busy leader gets none.

## What remains

- On saturated cores the leader's timeout still stretches. With the kill 0.2 s after the first P wave, that dense run alerts after 1.76 s instead of 0.54 s. The three expected failures of `tests/mesh/test_slow_failover.py` are of this kind.
- On home links, 18 of 100 random schedules had something late (at c1b3436). Four had a roster change, of which [its download](bugs/roster-fills-a-home-uplink.md) explained the worst. In the traced partitions, one or two relays carried a whole side, their queues overflowed, and
  timeouts grew to 2 to 10 s. An emergency round needs every member, so one member behind that queue holds it up, and members that cannot reach each other start rival ballots.
- Where a few reachable nodes hold every role, the tiers fail over in turn. The committee's own part is then about 0.35 s.

## The leader's CPU time

In an M6.5 under 500 nodes in small districts, the leader takes about 180 ms in the first 4 s, and a follower 95 ms. In a profile, the difference is in `plan_alerts`, which runs 170 times for four versions: grouping the shaking takes 30% of it, forecasting the source 20%, and refining the solution 18%.
Caching the match of each peak changed the total by less than the 10% between two runs, and was not kept. Planning only when an input has changed or an interval has ended was not tried.
