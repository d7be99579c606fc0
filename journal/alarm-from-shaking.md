# Alarming from the observed shaking

[A later rule](alarm-from-first-picks.md) replaced this one's reduction and its fitted values, and measured both on many more cases.

## Problem

The alarm was a function of one point source ([the earlier rule](alarm-rule.md)), so every error of the detector reached the sirens.

- A small quake under one town absorbed a large one under the next, and no siren sounded.
- A rupture that approached for a minute made no new picks, so no version could follow the first weak one.
- One M2.9, first estimated at M4.9 ± 1.0, alarmed 88% of a dense city.
- With 38,000 nodes, the first alert took 0.6 s but the version that sounds 2.1 s, while the associators were 22% busy.

A central prototype on waveforms had shown what matters: extrapolating over distance, reporting at once, the vertical axis, and the growth of the P wave.
Velocity, a fine ladder of levels and using every node gained almost nothing. It reached 1.10 / 2.80 s (p50 / p99) for M6+, against 1.38 / 4.86 s for the
source in replay, and 0.55 / 1.96 s for an oracle. The node's score is the prototype's, and was not refitted.

## Design

[The manual](../docs/alarm.md) has the rules. These were the choices:

| Question | Chosen | Alternative, and why not |
|---|---|---|
| Who reduces the levels? | The associator, over overlapping neighborhoods. An aggregator uses its cell's median only to decide urgency. | Quantiles from each cell. A cell spans 1 km in the city and 8 km among 1,000 nodes, and a bus fills one. Levels in the pick's record also reuse the agreement of two aggregators, and `replay`. |
| One score or two? | The maximum of the level and the growth score | The prototype's two maps had nearly the same thresholds. One score fits the spare range of the record's duration, so stored records keep their size. Two were not built. |
| How does it reach the committee? | Its own message | Inside `Proposal` it would wait in the queue of believed quakes, and need a detection. |
| Support | A limit on the alarm magnitude | Scaling the profile kept the slow decay of a large quake: an M2.8 reported as M6.5 still alarmed 97% of 100 nodes, against 27% with a limit of the same gain (10). |
| Picks of slow growth | At each rise of 30%, ignored by the detector | Shown to the detector, they gave the approaching rupture a second ID. Picks at common wall-clock times would always form a quorum, but are no arrivals. |

## The fit

```sh
./run python -m benchmarks.alarms fit --size 38000:8 --size 1000:14 --size 100:20 --size 30:40 --cache cases
```

That is 632 training cases. The cost is the mean delay, plus penalties for late and needless alarms. The optimum is flat: shares of 60 to 80% of the sites, 36 sites
instead of 24, and a readiness of 0.35 s instead of 0.5 s all cost 1.89 to 1.94 s. The best of them was 1% better than the default, which was kept because a small
neighborhood follows local shaking better. The cases have no residents beyond the city, so the fitted decay alone could reach over 100 km. The cap at an M6 is a
judgment, not a fit. Only the decay of the forecast and two values of the source rule were fitted.

**Each ingredient**, on those *training* recordings, with the other values unchanged. Times are p50 / p99 for M6+, and shares are of late alarms there, and of needless
alarms for M2.5 to M3.5 and for M3.5 to M5. `benchmarks.alarms ablate` prints such rows for the test split, but that was not run.

| Rule | Cost, s | 38,000 nodes | 1,000 nodes | 30 homes |
|---|--:|---|---|---|
| The earlier source rule | 2.62 | 2.44 / 4.98; 8.7%; 0.0%, 5.9% | 1.16 / 5.63; 8.6%; 0.1%, 6.7% | 0.87 / 2.85; 7.8%; 0.7%, 5.2% |
| That, limited by support | 2.65 | 2.44 / 4.98; 10.2%; 0.0%, 5.9% | 1.51 / 5.63; 8.9%; 0.1%, 6.1% | 0.91 / 2.85; 7.8%; 0.7%, 1.4% |
| The refitted source rule, with support | 2.54 | 2.19 / 4.11; 10.0%; 0.1%, 11.2% | 1.37 / 5.63; 7.6%; 0.1%, 9.5% | 0.88 / 2.34; 5.7%; 0.7%, 3.7% |
| Only the shaking | 2.18 | 1.15 / 2.85; 0.6%; 0.0%, 9.8% | 1.20 / 2.40; 0.9%; 0.1%, 11.1% | 1.00 / 2.70; 8.4%; 0.0%, 0.1% |
| Both, without support | 2.12 | 1.10 / 2.85; 0.3%; 0.1%, 12.8% | 0.99 / 2.40; 0.6%; 0.6%, 14.0% | 0.83 / 1.92; 4.3%; 3.4%, 7.5% |
| **Both** | **1.91** | 1.15 / 2.85; 0.6%; 0.1%, 11.2% | 1.15 / 2.40; 0.6%; 0.1%, 12.1% | 0.88 / 1.92; 4.3%; 0.7%, 3.7% |

The shaking gives the speed. Support costs up to 0.16 s, and takes the worst small quake at the pilot from 100% of the residents to 15%. The source still matters at
the pilot and for real records, where the shaking alone is late for 18%.

**The price is needless alarms for M3.5 to M5.** Such a quake's P wave grows like that of an M6 for its first second. With twice the weight on needless alarms, they
return to 5.4% and 7.2% (38,000 and 1,000 nodes), but the median becomes 1.70 and 1.30 s. No fitted rule had both 1.15 s and 7.5%. Speed was chosen.

## Results on the test split

[Performance](../docs/performance.md#the-decision) has today's figures. These are the same cases before the change. The detector also changed between the two runs.

| Nodes | Quakes (cases) | p50 / p99, s | Late or never | Needless |
|---|---|---|---|---|
| 38,000, replay | M6+ (6) | 1.75 / 5.78 → 1.17 / 2.57 | 9.8 → 0.1% | |
| | Outside (6) | 2.12 / 3.97 → 1.60 / 3.59 | 0 → 0% | |
| | Real (6) | 1.36 / 10.28 → **1.91** / 8.94 | 2.8 → **6.6%** | 3.1 → 3.1% |
| | M3.5 to M5 (5) | | | 1.9 → **4.4%** |
| | M2.5 to M3.5 (6) | | | 16.1 → 0.6%; the worst 96 → 4% |
| 1,000, virtual mesh | M6+ (12) | 1.03 / 4.33 → **1.18** / 3.04 | 3.5 → 1.4% | |
| | Outside (6) | 2.09 / 3.86 → **2.61** / 3.35 | 0 → 0% | |
| | Real (6) | 3.02 / 5.27 → 3.00 / **9.89** | 3.8 → **10.3%** | 11.8 → 3.8% |
| | M3.5 to M5 (9) | | | 10.9 → **13.9%** |
| 30, virtual mesh | M6+ (32) | 0.79 / 2.09 → 0.78 / 1.85 | 4.5 → 3.6% | |
| | M5 to M6 (10) | 0.81 / 1.20 → 0.81 / **1.42** | 6.0 → **8.3%** | |
| | Outside (16) | 1.37 / 4.42 → **1.82** / 4.37 | 1.2 → 1.2% | |
| | M2.5 to M3.5 (32) | | | 15.5 → 4.0%; the worst 100 → 48% |

Bold values got worse. Real records improved in training but not here, on six cases each. At 1,000 nodes the whole difference is 16 residents of one M4.0, whose
P wave is too weak to support an alarm. Making levels from 0.06 m/s² urgent gained nothing for those or the outside quakes (17 cases), so batching is not the cause.

**Load.** With a version 0.1 s after every widening and 0.4 s after every rise, an associator's busiest second among 1,000 nodes grew by 20 to 75%, nearly all from
announcements and their acknowledgements. Refinements now wait 1 s, and small widenings 0.3 s. The busiest second, as the mean over quakes from M5, went from 288 to 291
datagrams for aggregators, 611 to 598 for associators, and 235 to 228 for the committee (whose worst rose from 301 to 353). The leader's CPU time in that second rose
from about 15 ms to 45 to 70 ms in two profiled quakes. The virtual mesh was not run at 38,000 nodes.

**Noise** (`benchmarks.alarms noise --seeds 240`, 3,264 of the detector's adversarial noise cases):

| Noise | Cases | Would widen a simultaneous quake | A quake of the last 150 s | Starts an event |
|---|--:|--:|--:|--:|
| Buses and construction | 1,344 | 51 | 13 | 0 |
| Thunder and sonic booms | 576 | 92 | 63 | 0 |
| Power faults, sirens, trains and coincidences | 1,344 | 150 | 27 | 0 |

The first half of those seeds had started three events, which led to the limit of 8 Hz. The second half was not seen before. A frequency limit for strong shaking in general
would probably reduce the other columns, and is untried.

## What the first attempts missed

- A burst at the few prompt sites of a network with late SeedLink stations started an event. Late sites now count toward the size of a majority.
- A leader that failed after the first version delayed the alarm until its 3 s timeout, since no quake was waiting. Reported shaking now probes the committee.
- With four peaks a report, the same highest ones were sent again and again, and a third of a uniformly shaken network stayed unalarmed. Positions that no area alarms now come first.
- Found by reading: an area that grew in an expired version would count as alarmed. An area now grows only while its version can sound.
