# Failover and its timeouts

## Problem

A minority that holds no role must find new aggregators, associators and a committee, and alert, within 1.5 s of a fresh
partition. The same machinery must do nothing harmful when peers are merely slow.

## What was tried, in order

Counts are for `quake` with 1,000 nodes, which has about 105 aggregators and 3 associators when nothing fails.

| Step | Result |
|---|---|
| When two holders are overdue, probe 128 candidates at once, then the whole ranking. Any addressed node starts the role. | In virtual time: alert 0.27-0.41 s after the qualifying pick, but 230,000-250,000 pings and 43-47 associators with no fault other than Wi-Fi dropouts. |
| An isolated node searches slowly and takes no upper role. | 158,000 pings, 64 associators. Wrong guess: the cost came from nodes *returning* with stale suspicions. They addressed distant candidates, and each of those polled the whole district. |
| A distant candidate first probes the better ones; a node whose own link failed drops its suspicions. Measured together. | 24,000 pings, 5 associators. |
| First run on 1,000 processes and 10 cores (with a stand-in bug that never ended dropouts). | Collapse before the quake: 89 million pings, 2,192 associators. Virtual time, where CPU is free, had hidden this. A false timeout starts a role, whose key derivations (about 170 µs a peer, at both ends) cause more timeouts. |
| Timeouts follow the round trip and local lag; searches widen fourfold in stages; polls sample six members first; outranked roles stop. | Still collapsed on 8 cores: 3.5-4.7 million pings, 418-514 associators, no alert. |
| No speculative search while congested; no poll when a role starts in quiet time. | Stable on the same 8 cores: 54,000-59,000 pings, 46 associators, alert after 6 s. The rest was the stand-in's own cost: see `process-cluster.md`. |
| Search only when most holders are overdue; probe a whole cell only after two failed samples. | 28 seeds per layout on 8 cores: 4% fewer messages, and no change in latency beyond the noise. Kept. |

Healing first probed all suspects after any recovery: 73,000 pings in one 400-node run with two partitions. Now each
recovery probes four more, which dies out after a single recovery and grows exponentially after a real one.

## Rankings

The first ranking kept roles apart by rotating each cell's order by three. Revoking one aggregator then shifted every
higher role, and nodes with different roster versions agreed on no associator: seed 683 alerted 12 s late. Each role now
prefers its own part of the hash range. A liveness bit mask failed across roster versions for the same kind of reason
(seeds 4934 and 5026, 5 s late), and became a list of node indexes.

## Not tried

Widening one tier at a time with a full timeout for each was not built. Flooding picks to the nearest neighbors instead of
tiered summaries was not built either, so neither has numbers here.

## Open: a fresh partition on shared cores

With 130 node processes on 2 cores, cutting off a random 30% one second before the P-wave delays the slower side's alert by
seconds. The guess was that timeouts grow too much under load. It was wrong: shorter ones add messages and delay. Figures
are the median seconds from the qualifying pick, and the mean datagram count; variants alternated on the same machines.

| Timeout growth | Partition, 2 cores (20 seeds) | No fault, 1,000 district nodes, 8 cores (26 seeds) |
|---|---|---|
| 3 times the lag (kept) | 7.5 s, 89,000 | 0.9 s, 236,000 |
| 1 times the lag, faster decay | 8.7 s, 102,000 | 0.9 s, 297,000 |
| The same, doubling instead of tripling | 8.8 s, 185,000 | |
| The same, half the lag and half the round trip | 8.7 s, 224,000 | 1.0 s, 1,328,000 |

Probing suspects and the committee less often gave 7.1 s against 7.8 s, and 2.5 s against 2.6 s with 90 nodes: within the
noise, and one virtual seed (20969) then produced a second ID, so it was dropped. The profile is flat. About 40 nodes start
the associator role and 30 the committee role where 6 and 10 are needed, so the next thing to try is starting fewer.
