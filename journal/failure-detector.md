# One failure detector

## Problem

At `cc72024`, 100 quakes among 38,000 real nodes started 67,410 associators for 120 seats. Eighteen places probed, each with its own
flags. Virtual time could not show the collapse, because computation was free there. [failover.md](failover.md) has the earlier history.

## A simulator that shows it

One random seed's profile is flat: picker and generator 25%, detector 6%, key derivation 6%, and the rest is per datagram. Only the
picks could be cached without changing a result, which saves that 25% on a repeated seed.

The cost model is a least-squares fit of 388,772 timed inputs on a shared machine. The first fit gave a warning 0.2 ms, less than its
eight signatures take: all virtual nodes share one cache of verified signatures. Those checks are now timed separately and added. Cores
are granted in slices of 3 ms, and timers run after at most 32 datagrams, as in libuv.

The old mesh then collapsed in the model as it had on real processes. Below, "130 x 2" means 130 nodes for each core and twice the fitted
costs. Figures are single runs of 2,000 dense nodes unless stated. The picker, the tracker and the committee changed meanwhile, so compare
only within a row.

## What worked

| Change | Case | Before | After |
|---|---|---|---|
| Statuses count misses; an isolated node suspects nobody; standbys check first; one budget; batched acknowledgements of summaries. Measured together. | No fault, 1 x 10 | 215 associator starts, 128 datagrams a node | 6 (the seats), 91 |
| The timeout allows twice the measured queueing delay, and a large network's search starts with three standbys. It had allowed exactly the round trip, so half of all datagrams were repeated. | No fault, 130 x 2 | 116 starts, 166 datagrams | 79, 123 |
| The node's own lag gets the same margin (8 times the lag in the timeout, not 3) | No fault, 130 x 2 | 104 starts, 152 datagrams | 14, 116 |
| No miss counts while the socket has unread datagrams (with faster growth of the timeout) | 780 nodes, 261 x 2 | 36 starts, 187 datagrams, 99% warned after 12.0 s | 5, 95, 5.0 s |
| An associator does not search its cells speculatively, and repeats fewer polls | 35% partition, 40 x 2 | 54 associators; alert after 1.96 s; 99% after 4.9 s | 28; 0.97 s; 2.0 s |
| Congested upper roles act on two misses instead of four | 35% partition, 1 x 5 | Alert after 5.8 s | 2.7 s |
| The nearest districts share one committee ranking | Seed 1005927 | Two emergency epochs and IDs in one fragment | One |
| An acknowledgement older than the timeout clears no suspicion | Seed 4003823 | Alert after 1.83 s | 1.50 s |
| An answer within 50 ms halves the penalty. With the larger margin, one short pause had slowed failover. | 60 runs of 40 nodes: the committee pauses, then members die | Mean 0.36 s, worst 0.73 s | 0.33 s, 0.60 s |

Without any load, most surplus starts had come from nodes in a Wi-Fi dropout, which suspected every candidate up to themselves: 49 starts for
5 dropouts of replicas, and now 4. The old code had three mechanisms for that case, all of which withdrew suspicions afterwards.
Not raising them needs one rule.

The unread socket was the last and largest cause under overload. A trace showed associators with 500 to 2,000 queued datagrams and a
timeout of only 2 s. They estimated their queue from acknowledgements, which were stuck in that queue. One `poll` call at each timer gives
the answer directly.

## Old and new on the same seeds

The old mesh is that of `cc72024` in the new simulator (`5cdcd26`). The new one also has the later picker, which sends about ten more amplitude
updates for each node, and the later tracker and committee. It lacks the last row above. The 12,000-node and real-process runs in
`journal/details/failover.md` lack the last two rows, and the timeout for each peer. Cells show seeds 800 and 808, without faults.

| Hardware | Old: role starts | Emergency ballots | Datagrams | New: role starts | Datagrams |
|---|--:|--:|--:|--:|--:|
| 40 x 2 | 40, 53 | 1, 0 | 114, 126 | 9, 10 | 109, 118 |
| 130 x 2 | 2,350, 711 | 18, 4 | 1,210, 366 | 8, 12 | 108, 118 |
| 260 x 2 | 2,087, 1,932; no alert | 35, 13 | 689, 673 | 18, 20 | 111, 113 |
| 1 x 10 | 292, 340 | 0, 0 | 165, 170 | 8, 14 | 103, 128 |

With faults at 40 x 2 (seeds 801 to 807), the new mesh warned 99% within 1.74 s, except in the partition by provider: alert after 2.09 s, 99%
after 3.56 s. The old one took 2.06 s against 1.55 s with three members killed. Four of its seven runs did not finish in 480 s.

On 363 fresh random schedules from 9300000, without CPU time, neither failed. Role starts fell from 46 to 27 a run and emergency ballots from 2.5 to
1.3. Datagrams stayed at 459 a node, and the latency's p50 / p99 went from 0.40 / 0.93 to 0.41 / 0.97 s.

On real processes, `weak-boards --nodes 950 --layout district --site-delay 0.2 --nodes-per-process 20 --duration 18` kept promise 3 for 23 of the
seeds 88100 to 88123, in 0.89 to 1.33 s on 8 cores. Seed 88123 took 1.74 s, and was not traced.

## What did not

| Option | Result |
|---|---|
| A shorter half-life for the timeout's penalty, to trust emergency certificates sooner | 135 became 466 datagrams at 260 x 2, though the picker also changed. Reverted; a fast answer now lowers the penalty instead. |
| A margin of 1.4 instead of 2 | With all aggregators killed at 130 x 1, the alert took 3.0 s instead of 0.8 s. |
| Every congested node acts on two misses | 206 starts instead of 79 at 260 x 2, and no alert. Kept only for the upper roles, which are few. |
| Suspect after two misses when congested | Sirens 0.5 s sooner with three committee members killed, but 222 starts instead of 79 in overload. |
| A standby inherits the backlog that the failed replicas announced | 31 against 30 active associators in a saturated partition. Removed. |
| An associator ignores its predicted backlog in its own timeout | Partition at 1 x 5: alert after 1.4 s instead of 2.6 s, but 58 associators instead of 16. Not kept. |

One bug hid in the new design: the probe of a witness was skipped if its last result was younger than the penalty, so a loaded node took
itself for isolated and delivered no emergency certificate. The test of a two-day partition found it.

## Not built

- **Piggybacked acknowledgements.** Picks and summaries flow one way, so there is rarely a datagram to carry one, and a released sender would
  not read it. Requesting fewer needs no new format.
- **60 datagrams per node and quake.** In the dense M6.5, where every node picks, heartbeats and their answers take about 21, picks and
  amplitude updates to three aggregators 30, announcements 15 to 20 and summaries 22. Reaching 60 means fewer replicas, updates or heartbeats.
- **A beacon from a busy associator to its standbys,** like Raft's leader stickiness. On saturated shared cores, a partition during the storm
  still starts about 30 associators on the smaller side, because each new one waits for a core and looks dead. With a core for each node it
  starts 13 for 6 seats.
