# Fewer datagrams in a quake, and the warning first

## Problem

On shared cores, a large quake's own traffic delayed its alarm. In the dense virtual run (seed 800, 2,000 nodes, 260 on a core, twice the fitted costs), the first version left after 0.36 s, and the
median node was alarmed after 7.4 s. With a core for each node, that took 1.0 s. Late answers then caused retransmissions, repairs and 55 role starts. [An earlier attempt](mesh-traffic.md) had stopped at 79
datagrams a node, and acknowledged updates had since undone it.

All figures here are single runs of that seed, unless stated otherwise. The CPU model changed during this work: the *earlier model* omits the picker and the pick log.

## Roofline

Datagrams for each node in the 40 s from the first P wave, with a core for each node. The first 3 s are in parentheses. The minimum keeps three replicas, two reports for agreement, and the heartbeats.

| Type | Before | After | Minimum | What the minimum assumes |
|---|--:|--:|--:|---|
| Picks and updates, with acknowledgements | 17.2 (6.5) | 17.0 (6.2) | 8 (6) | The pick and one level to three aggregators, and one late update to two |
| Summaries, with acknowledgements | 19.1 (6.4) | 18.1 (5.6) | 4 (2) | Five from each aggregator to each associator, one of them acknowledged |
| Versions to members, with acknowledgements and reports | 31.8 (14.0) | 11.2 (8.9) | 5 (4) | The first and the alarming one, acknowledged, and the last |
| Versions to the upper tiers | 2.8 (0.9) | 2.0 (0.9) | 1 (1) | |
| Heartbeats and their answers | 16.9 (2.2) | 13.5 (0.4) | 13 (0) | |
| Probes and their answers | 6.0 (0.9) | 7.7 (0.9) | 2 (0) | Nodes in a Wi-Fi dropout look for peers. |
| All, with smaller types | 96.9 (32.4) | 72.8 (24.5) | 33 (13) | |

**The target of 60 was missed.** What remains is mostly upward traffic. Of the summaries, a third comes 10 to 20 s after the first P wave, when one or two nodes in each cell pick again.

## What each change gained

Each row adds to the one above, at 260 nodes on a core. Runs marked * were stopped early, so their totals are missing.

| Change | Datagrams | In the first 3 s | First P to 99% warned, s | To the median alarm, s | Role starts |
|---|--:|--:|--:|--:|--:|
| *Earlier model:* before | 115 | 29.8 | 1.35 | 7.44 | 55 |
| Only urgent versions at once, with one acknowledgement; [failover after the first version](bugs/cut-off-after-the-first-version.md) | 122 | 28.0 | 1.36 | 6.54 | 38 |
| Heartbeats yield, fewer retransmissions when congested, no digests to cells that are only slow, two senders suffice to skip a pick's acknowledgement* | | 22.5 | 1.48 | 3.79 | 20 |
| Refinements paced by the uplink, and held longer | 77 | 22.7 | 1.53 | 3.88 | 27 |
| All changes below, and the new alarm rule | 76 | 21.8 | 1.27 | 3.88 | 19 |
| *Present model:* before | 179 | 22.2 | 9.42 | 13.9 | 83 |
| The three changes above, fewer acknowledged summaries, and the new alarm rule | 109 | 20.7 | 7.36 | 10.3 | 59 |
| Certificates, votes, probes and acknowledgements overtake reports | 80 | 19.1 | 2.94 | 6.58 | 15 |
| A burst of updates is sent as its first and last | 87 | 15.0 | 2.82 | 6.32 | 21 |

The first change saved 16 datagrams with a core for each node, and none under saturation, where its gain went into retransmitted picks: a node had skipped its acknowledgements only after copies from all three aggregators.
The last row's total is higher since that run had four more versions, and a late poll. It sent three fewer reports in the first 10 s.

**Saturation remains.** With the present model, 260 nodes on a core still break the deadlines for warnings and alarms.

The model also overstates a busy host's work. While its timer waits for the core, each finished input queues that timer again, which a real endpoint does not do. A node had 23 inputs with no timer due
in the last row, against 6 with its own core. The model was left as it is.

## Home links

[Later work](home-relays.md) continues this.

With 1 Mbit/s uplinks, NAT and a 100 ms round trip, the same quake alarmed the median node after 2.79 s, and 90% after 3.48 s. An associator's uplink was the limit: in the first 3 s it carried 1.2 s of
certificates, 0.9 s of acknowledgements and 0.3 s of proposals, and its queue reached 0.6 to 1.0 s.

| Change | Measured on | Before | After |
|---|---|---|---|
| Refinements wait while certificates fill the uplink | That quake: 50% and 90% alarmed, s | 2.79, 3.48 | 2.76, 3.27 |
| They wait for all modelled bytes | The same | 2.76, 3.27 | 2.72, 3.01 |
| Emergency refinements are batched too | 50 homes, a partition, 6 seeds: datagrams a node | 734 | 700 |
| A likely aggregator checks the associators early | 50 homes, all five reachable ones killed, 8 seeds: alert to 99% warned, worst, s | 2.12 | 1.29 |
| A small network's search begins with nine candidates | The same | 1.29 | 1.07 |
| A probe replaces a long message for a silent peer | 150 homes, a partition, 12 seeds: qualifying pick to alert, mean and worst, s | 1.31, 1.78 | 1.23, 1.42 |

The two changes to the search cost 8% more datagrams, and did not clearly shorten the alert itself, which was late in 3 of those 8 runs. The first version's burst and the acknowledgements of summaries still
hold a shaking report back for 0.45 s.

## CPU time

Thread time in the state machines, in the first 3 s of that quake with a core for each node, in ms. The figures include the changes of the same day to the alarm rule and the detector.

| | Before | After | Inputs before | After |
|---|--:|--:|--:|--:|
| Ordinary node | 4.2 | 1.7 | 20 | 14 |
| Aggregator | 30.7 | 16.4 | 251 | 161 |
| Associator, with its detector | 682 | 432 | 2,342 | 1,850 |

The profile was flat. MACs and encoding were under 5% of an aggregator's time, so the number of inputs matters more than any function.

## Tried, or not built

| Option | Result |
|---|---|
| A congested node never retransmits a pick | Worse: 83 role starts instead of 54, and 14% more datagrams. The queued successors and the false suspicions cost more. |
| Only certificates and votes overtake reports | 50 role starts instead of 10, and a median alarm of 8.4 s instead of 7.8 s. Prompt answers to probes are what prevents false failover. |
| Urgent levels to two aggregators | Not built. It would save about 3 datagrams, and one unnoticed failure would silence a cell. |
| One aggregator in three answers a heartbeat | Not built. It would save 3, and make failures in quiet time three times slower to notice. |
| Backing off the probes that refused noise causes | Not built. At this density they were about 1 of 17 datagrams in 20 quiet seconds, and a quake that follows the noise needs them at once. |
| One policy object for all readers of the failure detector's modes | `FailoverPolicy` has the rules that combine modes: retransmissions, indirect probes, early searches and discovery. The roles still read single modes, since a method for each would only rename them. |
| Halving an aggregator's CPU time | Missed. It takes 12.5 ms for 130 inputs in the first 3 s, and the profile is flat: packing reports, the largest removable part, is 4%. |

## Ablation of three modes

Each mode was disabled in turn. The table has the mean seconds from the qualifying pick to the slower side's alert, in five partitions of 100 nodes.

| Disabled | 35% cut off | 8% cut off | 35%, on weak boards |
|---|--:|--:|--:|
| Nothing | 0.43 | 0.42 | 0.90 |
| `is_newly_partitioned` | 0.44 | 0.58 | 0.80 |
| `is_scattered` | 0.43 | 0.42 | 0.88 |
| `is_prompt`, replaced by the absence of congestion | 0.43 | 0.42 | 0.89 |

The last two gain nothing there, but do in the networks for which they were written, so they stay. Without both, the alert of 24 scattered fragments of 3 to 10% took 0.52 s instead of 0.51 s on average,
and five of the eleven with 400 nodes took 0.06 to 0.09 s longer. Without `is_prompt`, the alert of dense seed 801, whose aggregators are killed, took 0.72 s instead of 0.52 s, with 27% more datagrams (one run each).

## Dense faults

Seeds 801 to 807, with 1,000 nodes, 40 on a core and the present model, for 8 s from the first P wave. Each cell is one run before and one after, and includes that day's other changes.

| Fault | Qualifying pick to the slower side's alert, s | First P to 99% alarmed, s | Datagrams a node |
|---|---|---|---|
| All aggregators killed | 0.45, 0.51 | 1.34, 1.29 | 96, 107 |
| All associators killed | 0.50, 0.51 | 1.54, 1.13 | 67, 45 |
| Two committee members paused | 0.33, 0.31 | 1.60, 1.20 | 61, 42 |
| Three killed | 0.51, 0.47 | 2.34, 1.38 | 105, 51 |
| All five killed | 0.42, 0.41 | 1.57, 1.17 | 101, 55 |
| Partition by geography | 0.79, **1.02** | 2.02, 1.47 | 148, 128 |
| Partition by provider | **2.36, 2.64** | 3.40, 3.58 | 325, 325 |

The partition by provider breaks the 1.5 s promise before and after.

## Random faults

On 24 fresh seeds (94360000 on), no run broke a promise before or after. The qualifying pick to the alert took p50 0.31 s before and 0.29 s after, and at most 0.80 s in both, in 37 samples. These networks have 30 to 400
nodes, and **their traffic did not fall**: 707 datagrams a node before, and 741 after. The comparison includes that day's other changes.

## The resulting queues

A home router's queue has no priorities, so a node keeps it short. It models its uplink as 1 Mbit/s. An acknowledged burst proves a higher rate, which then holds for a minute.

| Queue | Goes at once | Yields |
|---|---|---|
| The uplink, when it holds over 30 ms | Picks, votes, and versions that can start an alarm | Refinements, a cell's third copy, and digests for silent cells wait. Redundant copies, indirect probes and the early attempts on a slow link are dropped. A probe replaces a certificate, proposal or summary for a silent peer until that answers, except for a member's first copy. |
| A relay's uplink, when it holds over 0.25 s | Everything else | Probes, heartbeats, address offers and unacknowledged certificates: four a second for each sender |
| Received datagrams that wait for the CPU | Certificates, votes, shaking reports, probes, acknowledgements and frames | Pick reports, summaries, proposals, polls, heartbeats and inventories. Each of the two queues holds 2,000 datagrams. |

## Costs

- A member's log shows a refinement up to 12 s later, and fewer versions.
- If two aggregators of a cell have failed, a third of its members get an urgent version half a timeout later. If two are faulty and report falsely, a third of the members wait for a later version or a heartbeat.
- A siren's threshold other than the default is unknown to associators, so on a slow uplink its version can wait for other cells' refinements.
