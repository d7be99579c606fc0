# Alarming from the first picks

[A later change](alarm-model.md) multiplies the onset level by a fitted factor, and replaced the commands that fitted and ablated this rule.

## Problem

With [the first rule from observed shaking](alarm-from-shaking.md), the whole city's sounding version took 2.11 s at the median, and replay 1.17 s. That rule also seemed
to give more late and needless alarms than release 07bd3b8, but each such figure rested on 5 to 9 cases.

## Where the second went

`benchmarks.alarms stages` runs a scenario's quakes with each node's own samples through the picker, in replay and in the virtual mesh, where computing takes no time.
These are the quakes of `examples/city-phases.toml` with 38,000 nodes and seed 7102, run once each by a prototype of that command. Times are from the first P wave
to the version that alarms the median resident at intensity V, in seconds, with the p99 in parentheses.

| | M6 finite | M6.5 | M6.5 finite | M7 finite | M6 | M6.5 |
|---|--:|--:|--:|--:|--:|--:|
| First alert, replay | 0.38 | 0.49 | 0.73 | 0.85 | 0.38 | 0.45 |
| **Before:** replay | 0.80 | 0.91 | 1.30 | 1.96 | 0.86 | 1.01 |
| Virtual mesh: an associator reports | 1.03 | 1.25 | 1.55 | 2.45 | | |
| The committee believes two | 1.06 | 1.27 | 1.58 | 2.47 | | |
| Certified | 1.08 (1.08) | 1.28 (1.42) | 1.67 (1.67) | 2.56 (2.88) | | |
| Real processes, 99 nodes a core | 1.77 | 2.11 | 2.28 | 3.48 | 1.76 | 2.30 |
| **After:** virtual mesh, an associator reports | 0.71 | 0.91 | 0.99 | 1.25 | 0.81 | 0.86 |
| Certified | **0.77** (0.77) | **0.94** (1.08) | **1.01** (1.21) | **1.47** (1.79) | **0.85** (0.96) | **1.04** (1.04) |

- Neither the rule nor the quakes lost the second. The mesh lost 0.3 to 0.6 s, nearly all before the associator's report. Agreement and the committee took 0.03 to 0.12 s.
- The level was the 70% quantile of all picks that were 0.5 s old, so a report in a batch or in flight counted as weak shaking. While the wave is still reaching
  new sites, those are the majority, and a small delay became a large one.
- The other 0.6 to 0.9 s appear only with real processes, whose median pick left 0.59 s late. That they are CPU starvation is an inference from this difference.
- **A wrong guess:** that the quantile amplified slow nodes. With a third of the nodes 1 to 2 s late, the old rule lost 0.02 to 0.04 s. Their picks came after the decision.

## Designs

[The manual](../docs/alarm.md) has the rule. The first four rows were fitted to one cost, on about 700 or 1,200 training cases. Times are the p50 of M6+, and shares are
the needless alarms of M3.5 to M5 among 1,000 nodes.

| Design | Result |
|---|---|
| The old quantile, with a second map from measured peaks | 8.8% instead of 11.9%, at the same speed |
| The first 21 picks instead of all, counted from 0.5 s, with no weights | 10.5 to 11.4%: no better in replay, but it needs no report of a later pick |
| With weights for the frequency and the record's duration | 6.0 to 6.5%. Most needless alarms had come from growth after 1 s, or above 9 Hz. |
| **The same, counted from the first update at 0.25 s** | 6.2%, and 0.05 to 0.14 s faster. Chosen. |
| First picks from a sample of 256 or 768 sites instead of 96 | 0.1 and 0.15 s faster in the six quakes, but one bus can supply all of them |
| The same with a rank of 31, which no bus reaches | 0.03 s faster. Not worth it. |
| **The first pick of each of 64 blocks of adjacent sites** | 0.13 s faster. Of 600 buses, 1.7% reach 14 blocks, and 17% had reached 11 of the 96. Chosen. |
| A limit by support that relaxes with the distance, for outside quakes | At most 0.1 s faster, and a mislocated quake under M3.5 again alarmed a whole pilot. Rejected. |
| Summaries every 0.13 and 0.35 s after a warning, instead of 0.1 and 0.21 s | 5% fewer datagrams in an associator's busiest second. Not adopted. |

## The fit

```sh
./run python -m benchmarks.alarms fit --size 8000:31:3 --size 1000:31 --size 30:31 --cache cases
```

The run had 38 cases beyond those 1,812, and preceded the blocks, which change only the networks of 8,000 nodes. Those stand in for the city, at a fifth of the cost.
The cost has the delays, late and needless alarms, and a penalty wherever a network gets more of either than with the earlier rule. The growth exponent ended at its bound of 1.

**The test split was seen twice.** The first fit took its limits from the earlier rule on today's detector, which has fewer needless alarms than the release had. On the test split it
had more late alarms than the release for real records (1.6 against 1.1% among 1,000 nodes). The second fit takes the release's ratios from the training cases, and lower costs for needless alarms.

## Results on the test split

All three rules ran in replay on the same picks: the release with its own detector, and the others with one detector. Replay favors the release, whose mesh batched amplitudes. Each cell is
07bd3b8 → the first rule → this one. The real cases are placements of 21 events.

| Nodes | Quakes (cases) | p50, s | p99, s | Late or never, % | Needless, % |
|--:|---|---|---|---|---|
| 1,000 | M6+ (36) | 1.11 → 1.18 → 1.14 | 4.75 → 2.60 → 2.78 | 3.6 → 0.6 → 0.7 | |
| | M6+, impulsive (24) | 0.84 → 0.98 → **1.05** | 3.63 → 2.83 → 3.61 | 0.1 → 0 → 0 | |
| | M5 to M6 (34) | 0.92 → 1.11 → **1.15** | 3.30 → 1.83 → 1.96 | 1.0 → 0.3 → 0.4 | 1.2 → 1.2 → 1.2 |
| | M3.5 to M5 (50) | | | 9.4 → 4.4 → 4.1 | 5.3 → 5.8 → 4.1 |
| | M2.5 to M3.5 (60) | | | | 0.1 → 0.1 → **0.2** |
| | Outside (24) | 1.56 → 1.59 → **1.81** | 3.68 → 3.50 → **4.58** | 0 → 0 → **0.1** | |
| | Real (72) | 0.87 → 1.10 → **1.34** | 7.83 → 7.68 → 6.29 | 1.0 → 0.6 → 1.0 | 3.0 → 1.6 → 1.1 |
| 30 | M6+ (144) | 0.86 → 0.83 → **0.92** | 3.26 → 3.13 → 3.13 | 6.1 → 4.8 → 5.9 | |
| | M6+, impulsive (72) | 0.74 → 0.74 → 0.76 | 1.43 → 1.42 → 1.44 | 0.2 → 0.1 → **0.3** | |
| | M5 to M6 (114) | 0.76 → 0.76 → 0.79 | 2.39 → 1.76 → 2.13 | 3.2 → 1.6 → 2.4 | 0 |
| | M3.5 to M5 (174) | | | 6.5 → 4.5 → 5.5 | 2.9 → 1.0 → 0.8 |
| | M2.5 to M3.5 (216) | | | | 5.4 → 2.6 → 1.4; the worst 100 → 55 → 40 |
| | Outside (72) | 1.67 → 1.77 → **1.77** | 8.83 | 0 | |
| | Real (216) | 0.74 → 0.77 → **0.86** | 6.46 → 6.17 → 6.46 | 4.0 → 3.3 → 4.0 | 1.9 → 0.5 → 0.3 |

Bold values are worse than the release's. **The late alarms of real records had been a small sample:** on 72 and 216 cases, the first rule had fewer than the release. Its needless alarms for M3.5 to M5 were
real (10.0 against 7.5% in training, and 6.9% now). In small networks, the price of removing them is 0.05 to 0.25 s at the median.

Among 38,000 nodes the cells are the first rule → this one, in a replay of the first 3.5 s (6 s for outside and real quakes).

| Quakes (cases) | p50 / p99, s | Late or never, % | Needless, % |
|---|---|---|---|
| M6+ (4) | 1.28 / 1.68 → 1.03 / 1.73 | 0.1 → 0 | |
| M6+, impulsive (4) | 1.20 / 1.91 → 1.15 / 1.97 | 0 | |
| M5 to M6 (4) | 0.96 / 1.24 → 0.80 / 0.98 | 0 | 1.2 |
| M3.5 to M5 (8) | | 1.9 → 0 | 12.9 → 10.7 |
| M2.5 to M3.5 (8) | | | 0.1 → 0 |
| Outside (4) | 1.36 / 2.21 → 1.26 / 1.70 | 0 | |
| Real (12) | 0.86 / 2.29 → **1.10 / 3.40** | 0.4 → 0.3 | 0.5 |

The release ran only on the moderate quakes. For those 8 of M3.5 to M5, it had **2.1% needless alarms**, and 7.8% late ones. So in the city, both rules trade late alarms for needless ones.

Further test seeds, from 100, were first run after the last change, for 4 s each. A needless alarm after that time is not counted.

| Quakes (cases) | p50 / p90 / p99, s | Late or never | Needless (worst quake) | Target |
|---|---|--:|--:|---|
| M6+ ruptures (39) | 1.10 / 1.49 / 1.81 | 0% | 0% | 1.15 / 2.8 s and 0.5% |
| M6+, impulsive (12) | 1.08 / 2.26 / 2.42 | 0.2% | 0% | |
| M3.5 to M5 (45) | 0.94 / 1.23 / 3.04 | 0.8% | **8.1%** (71%) | 7.5%, **missed** |
| M2.5 to M3.5 (12) | | | 0% (0%) | 0.8% (10%) |

These did not run through the mesh. With its 0.02 to 0.1 s, the median is at or slightly above the target.

The virtual mesh adds 0.02 to 0.05 s to replay at the median (336 pilots, and 12 ruptures of M6+ among 1,000 nodes).

**Each ingredient**, from `benchmarks.alarms ablate` on the test split with one frozen detector, and the other values unchanged. Its times have steps of 0.05 s. The city has 4 cases of M6+ and 8 of M3.5 to M5.

| Without | 38,000: M6+ p50 / p99 | M3.5 to M5: needless; late | 1,000: M6+ | M3.5 to M5 | Real: p50; late | 30: M6+ late | Under M3.5: needless (worst) |
|---|---|---|---|---|---|--:|---|
| Nothing | 1.00 / 1.50 | 10.1%; 1.9% | 1.15 / 2.65 | 4.1%; 3.2% | 1.22; 1.0% | 5.2% | 2.1% (71%) |
| The frequency weight | 1.00 / 1.30 | 17.2%; 1.0% | 1.10 / 2.40 | 6.2%; 1.5% | 1.15; 0.9% | 4.8% | 2.1% (71%) |
| The duration weight | 1.00 / 1.50 | 10.1%; 1.9% | 1.15 / 2.50 | 4.1%; 3.2% | 1.21; 1.0% | 5.2% | 2.1% (71%) |
| The raise for growth | 2.03 / 3.30 | 7.8%; 3.9% | 1.50 / 3.91 | 3.9%; 3.2% | 1.22; 1.0% | 6.3% | 2.1% (71%) |
| The onset level | 2.03 / 3.30 | 7.8%; 3.9% | 1.50 / 3.91 | 3.9%; 3.2% | 1.22; 1.1% | 6.3% | 2.1% (71%) |
| The measured level | 1.00 / 1.50 | 8.8%; 13.6% | 1.15 / 2.65 | 3.6%; 8.1% | 1.22; 1.0% | 5.2% | 2.1% (71%) |
| The source | 1.00 / 1.50 | 5.6%; 1.9% | 1.15 / 2.65 | 3.0%; 6.1% | 1.75; 3.5% | 10.5% | 0% (0%) |
| The limit by support | 1.00 / 1.50 | 10.2%; 1.9% | 1.09 / 2.65 | 6.0%; 2.5% | 0.86; 0.7% | 4.5% | 5.9% (99%) |

- The duration weight gains nothing on the test split, and costs impulsive ruptures 0.5 to 1 s at the p99. The next fit should try without it.
- The limit by support is what delays outside quakes (1.80 against 1.56 s) and real ones among 1,000 nodes. It is the second invariant, so that cost stays.
- In the city, the source causes nearly half of the needless alarms and speeds up only real records. A source rule that depends on the density is untried.

**Late and dead nodes** (`measure --late-share`, `--dead-share`; replay, in which dead nodes stay listed as live). The p50 of M6+ was:

| | Nothing | A third 1 to 2 s late | 70% silent from their S wave |
|---|--:|--:|--:|
| 1,000 nodes, 36 cases: the first rule; this one | 1.18; 1.14 s | 1.22; 1.21 s | 1.18; 1.15 s |
| 38,000 nodes, 4 cases | 1.28; 1.03 s | 1.30; 1.18 s | |

Large quakes alarm before the S wave, so deaths matter only in moderate ones: late alarms of M3.5 to M5 rose from 1.1 to 1.8% among 1,000 nodes. A neighborhood of 24 sites with 7 survivors waits until
the others are known to be offline, because 7 sites could be stolen keys.

**Noise** (`benchmarks.alarms noise`, 240 seeds), before → after:

| Noise | Cases | Would widen a simultaneous quake | A quake of the last 150 s | Starts an event |
|---|--:|--:|--:|--:|
| Buses and construction | 1,344 | 51 → 21 | 13 → 6 | 0 |
| Thunder and sonic booms | 576 | 92 → **118** | 63 → 25 | 0 |
| Power faults, sirens, trains and coincidences | 1,344 | 150 → 102 | 27 → 12 | 0 |

These seeds were inspected to choose the two thresholds of strong shaking, so they are no test split. A plain frequency limit fails: some real records of M4.6 to M7.8 have 15 to 21 Hz in their first second, and recorded thunder has 7 to 30 Hz.
Fast shaking therefore needs 0.4 m/s², just below the intensity that the checker requires an alarm for. Of the 43 remaining cases, 29 come from the generator that gives no frequency, including all 6 buses.
The spread of the arrivals does not separate thunder either, since by geometry a channel 2 km overhead reaches half of a neighborhood within 2 s.

**Strong shaking.** `benchmarks/strong_shaking.py` found no absent or late alarm in 20 new seeds each of pairs, swarms, two towns and damage (6,084 alarms), or, with the first fit, in 24 slow ruptures (3,986).

**Load.** Two M6.5 among 3,000 nodes at the city's density, in the virtual mesh:

| | Before | After |
|---|---|---|
| The whole network is alarmed, s | 1.29; 1.59 | 0.81; 1.23 |
| Busiest second, datagrams: aggregator | 382; 339 | **415**; 341 |
| Associator | 1,528; 1,528 | **1,746; 1,565** |
| Committee | 364; 406 | **459; 456** |
| An associator's CPU time for one record; for one search for peaks | 3.9 µs; 0.48 ms | 2.2 µs; **0.87 ms** |

The peaks grew because urgent reports and versions now fall in the same second as the picks. Other changes to the mesh lie between these two runs. An M6+ has 6 to 9 versions in replay, of which 2 to 4 widen the alarm.
