# Traffic per quake, and failover at density

The later work is in [warning-first.md](warning-first.md).

## Problem

A dense M6.5 cost over 100 datagrams per node, against a target of 60. At 12,000 nodes, three of eight faults left more than 1% of the
nodes unwarned after 2 s. All figures are single virtual runs at twice the fitted CPU costs. To compare faults on the same picks, the
12,000-node runs all use the city of dense seed 1606, with each entry of `DENSE_FAULTS` in turn, 0.14 s before the first P. Those with
a fault were stopped 2.5 to 6 s after it.

## Datagrams by type

Per node, in the 40 s from the first P, without a fault. The changes were measured together; each row shows the one aimed at it.

| Type | Before | After | Change |
|---|--:|--:|---|
| Amplitude updates | 21.3 | 11 | A dense cell's later picks skip 2, 4 and 5 s, and go to two aggregators. |
| Summaries | 16.6 | 11.5 | Refinements wait for half of their duration. The throttle had sent the first of each wave alone. |
| Their acknowledgements | 7.6 | 3.9 | A summary with only refinements asks for none. |
| Heartbeats to aggregators and associators, and answers | 17.2 | 14.3 | 20 s instead of 15 s |
| Later versions to members | 14.6 (12 versions) | 13.7 (14) | No second copy after 4 s |
| Picks and their acknowledgements | 7.4 | 3.9 | None is asked of aggregators that have just sent the warning. |
| The first version and its acknowledgements | 6.0 | 6.1 | |
| All | 104.3 | 78.6 | |

Picks that precede the warning now send every update, and wait a sixteenth of their duration, because they show a rupture's growth first.

**60 was not reached.** Piggybacking has nothing to ride on, since picks and summaries flow one way. These options were estimated, not built:

| Option | Saves | Why not |
|---|--:|---|
| One acknowledged copy of the warning, not three | 2 | With two aggregators dead, a lost copy would not be repeated. |
| No answer to a heartbeat after other traffic | 3 | The answers carry the clock samples and the roster version. |
| Hold back versions that raise no intensity in the cell | 4 | Aggregators do not know their members' thresholds. |
| Late updates from a third of the cells | 6 | Its effect on the magnitude was not measured. |

A first version sent refinements past the pacer. The test of a slow associator caught it.

## Failover

| Fault | Qualifying pick to alert, s | First P to 99% of nodes, s |
|---|---|---|
| Three committee members killed | 0.63 to 0.59 | 1.77 to 1.42 |
| All five killed | 0.52 to 0.57 | 1.75 to 1.39 |
| Partition by geography | 0.54 to 0.52 | 1.44 to 1.26 |
| Partition by provider | 1.01 to 0.74 | 2.11 to 1.80 |
| All associators killed | 0.37 to 0.37 | 1.06 to 1.41, not traced |
| All aggregators killed | 0.54 to 0.61 | 2.46 to 2.29 |

- An emergency certificate waited for a timeout at each of three tiers. A tier now relays it after one miss of the majority. Relaying
  at once was rejected: four stolen keys could then make every node probe a healthy committee.
- A new standby associator had probed only failed candidates, concluded that the network was scattered, and spent 0.3 s deriving keys
  to search all its cells. It then looked dead itself. Only small districts still do that.
- Associators kept 180 peers overdue without suspecting them, which points to a false isolation: their witnesses were all aggregators.
  They now also ask the committee. Doing so for committee members too made seed 49584 late (2.3 s). There, all five members are dead
  or flapping, and three compete for the lead. That class is not repaired. The table predates this restriction.
- In a new partition, a dense cell's nodes send twice to a silent peer instead of four times. Aggregators' repeated probes in the first
  2 s fell from 30 to 15 per node (seed 806, 2,000 nodes, 40 per core).

**A false gain.** With all aggregators killed, the 99% first seemed to fall to 1.22 s. All nodes boot together and the quake comes after
20 s, so the new heartbeat interval made a fifth of them find the failure early. The table has the control, with nodes' heartbeats at 15 s.

**Not repaired.** Seed 806 at 40 nodes per core still breaks promise 3: 3.12 s before, 2.09 s with the traffic changes alone, 2.12 s with
all. The cores saturate 0.5 s after the first P, aggregators take queued associators for dead, and about 40 start on the smaller side.

## Cost of a seed

Four seeds under cProfile: picker and generator 13%, detector 9%, timeout arithmetic 4%, and no function above 3.2% by itself. There was
no cheap gain. The picker cache could save only that 13% of a repeated seed, and was removed.

## The busiest idle node

At 38,000 nodes (seed 1, seconds 15 to 30), the busiest nodes are associators in a district that was polled: 340 datagrams a second, against
113 for a committee member. Of those, 136 are summaries and their acknowledgements, 118 are probes received and answered, and 60 are their own polls and probes with the answers.
Requiring three failures in a sample of 16 instead of two would make polls rarer. It was not built: by calculation, a sample
would then miss a 35% partition in 4.5% of cases instead of 1%.
