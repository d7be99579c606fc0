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

That guess was only partly right: see "Saturated cores" below.

## The 79 late runs of seeds 40000-49999

Each was compared with the detector alone, given true liveness. About 22 had one-way or non-transitive links between
committee members, 20 had leaders failing in turn, 20 had a partition that began during detection, 10 were the detector's,
and 3 had a fragment that no district covered. The first two groups are in `committee.md`.

| Change | Late of those 79 |
|---|--:|
| Committee changes, monitoring holders while a warning is awaited, restarting a search whose answers are stale, repeating picks for 3 s. Measured together. | 35 |
| Detours, fragments reporting to other districts, signed picks from one aggregator, and the new decision rule. Measured together; detours alone fixed 9 of 9 sampled. | 8 |

Wrong guess: "adjacent" districts, defined by coverage, seemed enough for fragments. The relation is not symmetric, and
2 of 3 constructed cases never alerted. The six nearest districts fixed them.

## Weak boards

The experiments below used virtual time with each role holder's measured CPU time multiplied by ten, a 1 Mbit/s uplink and
5% loss: 1,000 dense nodes, an M5, one to three seeds. Counts include the second after the alert.

| Step | Alert, s | Associators started | Pings |
|---|--:|--:|--:|
| Before (stopped at the alert) | 1.5, over 2.5 | 68 | 100,000 |
| A timeout for each peer, and half of the time left for reading | 0.9-1.7 | 208-253 | 430,000-530,000 |
| One unacknowledged summary at a time; a random sample decides whether the network is degraded | 0.8-0.9 | 129-148 | 59,000-77,000 |
| The rank check probes 15 candidates instead of 6, without that sample; three separate paths down; timeouts allow for the uplink | 0.7-1.0 | 8-14 | 22,000-36,000 |
| The associator announces its expected backlog | 0.9 | 5-13 | 23,000-36,000 |

The cause of the cascade was the rank check. With three holders busy, all of the next three had to answer within 60 ms, or
any addressed node started the role and polled the district. The last step gains nothing at 1,000 nodes. At 3,000, where a
district has the city's size, it took the alert from 1.6 s to 1.15 s and the starts from 183 to 14.

It also caused a fault. On real processes the substitutes proposed after 0.5 s, but the committee gave the overloaded holders
their announced 1.6 s, and the alert took 1.9 s. A claim is now judged by the ordinary timeout.

The model is too kind. On real processes, 1,000 dense nodes took 2.2 and 2.4 s with all these steps; the gap was not profiled.

Profiling later showed two causes, and the first was in the test. The throttle slept after every 0.2 ms of work, so the work
ran on cold caches, and that cost was multiplied too: a fixed loop was 26 to 29 times slower, not 10. Since `331413d` it is 12
to 14 times slower. Figures from before that commit are not comparable. The second was that a bus had saturated the
associators before the quake began (next section). With both fixed, 1,000 dense nodes took 0.9 to 1.2 s (4 seeds).

At 3,800 nodes an associator has up to 240 senders, and their summaries aged in its queue. In `2066b73` it tells them an
interval that follows the number of active senders, so strong boards lose nothing. The same commit evaluates as soon as the
queue is empty, and keeps a substitute from polling until 16 aggregators address it. Real processes on 32 cores, alternating:

| Seed | 21 | 22 | 23 | 24 | 25 | 26 | 27 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before, s from the qualifying pick | 1.61 | 1.46 | 1.84 | 1.71 | 1.30 | 2.44 | 1.34 |
| After | 1.06 | 1.32 | 1.33 | 1.49 | 1.20 | 1.99 | 1.25 |

The parts were measured alone only in the model (2,400 nodes, 18 to 20 times slower, mean of 10 seeds, about 0.05 s of noise):

| Change | Mean from the first P, s | Kept |
|---|---|---|
| A fixed interval of 0.2 or 0.35 s | 1.54 to 1.47 or 1.48 | No: it delays strong boards |
| The announced interval | 1.56 to 1.53, and 18% fewer summaries | Yes |
| Evaluating when the queue is empty | 1.54 to 1.53 | Yes: a real trace had 0.6 s without an evaluation at half load |
| No monitoring of holders | 1.54 to 1.57 | No |
| Aggregators tell their substitutes the associators' backlog | 1.56 to 1.57; 7.1 to 6.1 associators started | No |

Most needless associators were started by aggregators that knew only the backlog announced at boot, before the cost estimate had
settled. They now send a second heartbeat after 7 s. Not built: telling the detector up to when each cell has reported. A cell whose
summary is late counts as silent, which seems to cause the slowest runs.

## Polls on every bus

Counting datagrams by call site (3,800 virtual nodes, 25 quiet seconds, two seeds) showed that bursts, not quakes, caused most traffic. A
refused burst made every associator poll its district each 0.8 s, and each aggregator answered all of its up to nine
associators, sampled its members and monitored its holders. Pinging 16 aggregators first cut 137 and 37 datagrams a node to
42 and 22. With a fresh partition, a dead epicenter or all aggregators killed, the mean latency of 1,000 nodes changed by
-0.05 to +0.01 s (5 seeds each).

## Shorter intervals

With 2,400 virtual nodes, measured CPU time and no site delays, the mean of 10 quakes was 0.325 s. Summaries every 15 ms gave 0.320 s,
sending them without waiting for the acknowledgement 0.326 s, evaluating every 8 ms 0.328 s, and all three 0.315 s. None was kept.

## Saturated cores

A model of 130 nodes sharing 2 cores reproduced the slow partition (14 seeds, median seconds from the first P).

| Step | Median | Worst |
|---|--:|--:|
| Before | 4.5 | 7.5 |
| Probe suspects every 0.8 s instead of 0.2 s, and retransmit to them only once | 3.2 | 8.0 |
| Do not count recurring lag twice | 2.2 | 3.2 |
| Half as many retransmissions under congestion (not kept: within the noise, and riskier under loss) | 2.0 | 3.2 |

Lag both lengthened the timeout and was subtracted from the waiting time, so under constant lag timeouts hardly ever expired.
With twice the CPU cost, half of the runs still take over 15 s, before and after.

## Nodes that return from a dropout

An offline node walks down each ranking until it reaches itself, and on its return polled the district as its associator. On
3,900 real nodes that was half of a quake's datagrams. It now first probes four recent suspects. With 600 virtual nodes and
four times the usual dropouts, starts fell from 12 to 2, and datagrams by 40%.

## Signed picks for a substitute

A summary carried the least often sent signed picks. The earliest picks had been sent many times to the failed associators, so a substitute
that needed them for its quorum waited through up to eight polls. They now rotate by the time of their last use, which took seed 25610 from a median
of 1.17 to 0.63 s (20 sequences of link delays). Of 800 further seeds with two faults below the committee, three added over 0.7 s to the
rule's time, and none was late.

## Nodes that share a wrong clock

With a fifth of 100 nodes an hour fast, one node stayed unwarned in 2 of 100 virtual runs, and in one real run. Its eight random samples did not outvote the peers with the same
error, and the next probe comes only 6.7 s later. Asking 15 distinct peers left one failure in an unfinished run of 300 seeds, so it only narrows the class, and was not kept.
Probing again at once, for as long as a certificate contradicts the clock, is untried.
