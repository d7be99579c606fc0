# Summaries for a slow associator

## Problem

With role holders on a tenth of a core, alerts took 0.95 to 1.48 s, and once 1.99 s. At its decision, an associator had read about 400
summaries for 150 picks. Every aggregator sent its first pick at once, and its next summary only after an interval of up to 0.6 s. The detector
ran about every 0.5 s, so one refusal cost that much.

## Options in virtual time

Measured CPU times were too noisy on shared cores, so a scratch model charged fixed costs taken from real processes: 0.1 ms for a datagram and
its answer, 4 ms for a fit and 9 ms for a confirmation, multiplied by 13. Each figure is the mean time from the first P to a gateway for the same eight
seeds, with 1,900 nodes at city density. Single seeds scatter by 0.15 s, so differences under 0.1 s mean little.

| Option | s |
|---|--:|
| Before | 1.35 |
| Evaluate as soon as no summary is waiting | 1.26 |
| Hold a summary in inverse proportion to its new picks | 1.31 |
| Both, with shorter limits on holding and on reading (kept) | 1.07 |
| The same on a later commit | 1.19 |
| Also no pings from the nodes of a dense cell (kept) | 1.13 |

Without those pings, 1,000 fast nodes took 0.015 s longer in a fresh partition, and 0.009 s with every aggregator killed. With 1,000 citywide
nodes on weak boards, all changes together made no difference (1.21 and 1.20 s).

These gained nothing that the scatter would not explain:

- Delaying every first summary, or a longer fixed interval.
- Holding longer, holding by the measured round trip, or other batch sizes (1.22 to 1.25 s against 1.22, for 24 seeds of 1,000 nodes).
- Letting one of a cell's three aggregators send only rarely (1.24 s).
- Keeping a needless substitute from polling.

On those 24 seeds, 30% less time in timers, which are mostly evaluations, gave 1.12 s, and cut the worst case from 1.63 to 1.33 s. The first fit and the first
confirmation of a real process took 7 and 10 ms with 600 page faults, and later ones 3 to 7 and 7 to 9 ms. An associator therefore runs a synthetic quake after
it starts. That gain was not measured by itself.

## Real processes

Qualifying pick to alert in s, for `weak-boards --nodes 950 --layout district --site-delay 0.2 --nodes-per-process 20 --duration 18` on 8 cores, run
alternately. The later commit also has changes to the picker and the rule.

| Seed | 711 | 712 | 713 | 714 | 715 |
|---|--:|--:|--:|--:|--:|
| `cb0ba70` | 1.13 | 1.24 | 1.94 | 1.23 | |
| After | 0.82 | 0.93 | **1.98**, and **1.50** when traced | 1.04 | 1.17 |

## What remains

- In seed 713, picks that look like a burst precede the quake by 0.3 s. Unless an associator decides within the first 0.1 s that it could, the
  rule then needs about 300 picks, even with complete input. By then the associator's queue is 0.3 s long.
- Seed 26 with `--nodes 1900 --duration 19` has such a burst too, and took 1.75 to 1.96 s in three runs. Those were also starved: a quake needs about 5
  cores for each 950 nodes.
- A late cell still counts as silent. Replaying both seeds with each cell delayed by up to 0.3 s postponed the decision by one step of 0.12 s,
  about the mean delay, so a separate horizon for each cell was not built.

## 3,800 real nodes

Alternating runs on 32 idle cores, after the refit without leading bursts. Qualifying pick to alert, in s:

| Seed | 6301 | 6302 | 6303 | 6312 | 6313 | 26 |
|---|--:|--:|--:|--:|--:|--:|
| `cb0ba70` | 1.47 | 1.30 | 1.36 | 1.21 | 0.99 | 1.39 |
| `bf96ce9` | 1.15 | 1.17 | 1.20 | 0.69 | 1.13 | **1.68** |

The later commit no longer charges a throttled node for the tracer, so a part of the gain is not the product's. Its runs used 8% more CPU time in all.
Seed 26 was not traced; the refit may cost a weak associator more than it saves.
