# A fitted factor for the first picks

## Problem

[The previous rule](alarm-from-first-picks.md) reduced a neighborhood's first picks to one order statistic of a power law. Among 38,000 nodes it decided after 1.10 s at the median, and needlessly
alarmed 8.1% of the residents for M3.5 to M5. Thunder could widen an alarm in 118 of 576 adversarial cases, and real records among 1,000 nodes alarmed 0.4 s later than in release 07bd3b8.

## Design

[The manual](../docs/alarm.md) has the rule. Four things changed:

1. The order statistic is multiplied by a factor of at most 15, which four networks of 12 hidden units give from 11 statistics of the same picks.
2. A measured level gets its gain of 1.38 only once the shaking lasts.
3. The source's lower magnitude is 0.35 σ below the estimate up to 100 nodes, 0.5 σ at 1,000 and 1.2 σ at 38,000. It had been 0.35 σ everywhere.
4. In a dense neighborhood, the forecast counts half. That value is not fitted: see below.

```sh
./run python -m benchmarks.alarms fit --size 30:61 --size 1000:61 --size 8000:31:3 --size 38000:31-61 --cache cases
```

That is 3,777 quakes, 702 small ones again with ten stolen keys, and 2,318 noise sources. The fit takes 70 s on 4 cores, and recording the cases about an hour. The loss is the cost of the alarms, with a smoothed
threshold. Like the mesh, the recording drops the updates that change only a level and are not urgent. The committed weights came from stored picks of these cases. Their source estimates are from two earlier
versions of the detector, so a new run will differ slightly. The cases of 38,000 nodes last 5 s and have no source.

## Options

These are three-fold cross-validations on the training cases, of prototypes. Each group of rows shares its cases and its cost, which is a mean delay in seconds plus penalties. A difference below 0.05 s is noise.

| Model | Cost, s | Conclusion |
|---|--:|---|
| The previous rule | 1.56 | |
| A network on six order statistics | 1.76 | Worse without the source |
| With medians, shares and the radius: 15 features | 1.52 | |
| With the picks' age, spread and density | 1.51 | No gain, and the age would depend on the transport |
| With the true depth and distance as well | 1.41 | The most that the detector's location could add. Not built. |
| **The previous rule** | 1.87 | Other cases and costs from here on |
| The network gives the level itself | 1.77 | |
| It gives a factor of at most 8; 30 | 1.69; 1.72 | |
| **A factor of at most 15, from 11 features** | **1.64** | Chosen. It also has a bound. |
| That, without the non-urgent level updates, on more cases | 1.66 | So no further report is needed |
| Only where two thirds of the picks have a level | 1.70 | Slower in pilots and for outside quakes |
| Also with a gain of 0.7 for brief shaking | 1.74 | Late alarms of M3.5 to M5 in the city rose from 1.8 to 4.4%, so that gain is 1 |
| Also without the growth since the trigger | 1.79 | |

- **Needless alarms resist.** A cost five times as high took M3.5 to M5 among 1,000 nodes only from 13.5 to 6.9%. The rest are quakes of M4.0 to M4.7 whose first second looks like an M6's.
  Without any forecast from the first picks, the city has 1.8%, and a median of 2.0 s. No fit had both the goal of 3% and a median under 1.1 s.
- **A velocity or displacement feature** was not tried. The simulated ruptures have their final corner frequency from the first sample, so it would fit an artifact.
- **Deleting the source** is wrong in small networks: late alarms of real records rose from 2.1 to 14.5% in a pilot, and from 1.0 to 5.8% among 1,000 nodes. Raising its pivot magnitude instead of its σ
  did as well, but alarmed an exactly known M4.0 as an M3.7.
- **More early reports.** Nodes that picked up to 0.25 s after the first alert's evidence also sent their first updates at once. Three quakes among 38,000 nodes gained at most 0.01 s, and one sent 86% more reports.
  Among 1,000 nodes, 0.5 s gained nothing in 12 quakes. Not adopted.
- **One consensus round instead of two** cannot gain much in virtual time. From an associator's report to the certificate, the median resident waited 0.03 to 0.10 s. Not built.

### Stolen keys

The first fit ignored them. Ten keys among 21 picks move a median to the extreme of the honest ones, and the networks then returned their largest factor. The table has the share of 216 test quakes under M3.5 in which a pilot's
level reached 0.5 m/s², for three fixed forged records.

| | No stolen key | Ten |
|---|--:|--:|
| The previous rule | 2% | 19% |
| The first fit | 2% | 48 to 56% |
| **With forged picks among the training cases** | 2% | 13 to 18% |

That cost 0.05 s in the city. Records that are optimized against the weights were not tried. Only the factor's limit bounds those.

## Each ingredient

From `benchmarks.alarms ablate`, which cross-validates on the training cases. This run preceded the forged cases and the last costs, and had 0.85 σ at every size. Times have steps of 0.05 s.
Its folds share the real events, so it flatters those.

| Without | 38,000: M6+ p50; impulsive; real | M3.5 to M5: needless | 1,000: M6+; impulsive; real | Needless | 30: M6+; real, late |
|---|---|--:|---|--:|---|
| Nothing | 1.00; 0.55; 0.80 | 5.2% | 0.95; 0.70; 0.85 | 5.6% | 0.84; 5.9% |
| The factor | 1.05; 0.90; 1.05 | 5.2% | 1.25; 1.05; 1.14 | 5.0% | 1.00; 12.4% |
| The first picks | 2.00; 1.35; 1.70 | 1.8% | 1.80; 1.35; 1.24 | 2.8% | 1.20; 15.2% |
| The source | | | 1.00; 0.70; 0.90 | 5.2% | 0.85; 14.5% |
| Its further σ | | | 0.95; 0.70; 0.84 | 7.4% | 0.81; 2.1% |
| Its limit by support | | | 0.95; 0.70; 0.85 | 5.7% | 0.84; 5.7% |

Among 38,000 nodes, the further σ was judged on 8 earlier test quakes of M3.5 to M5. The source alone needlessly alarmed 6.5% there with 0.35 σ, 1.9% with 1 σ and 0.6% with 1.4 σ.

**Noise** (`benchmarks.alarms noise`, 240 seeds), before → after. The second change does most of this: in a sample of 21 such cases of thunder and booms, all had a measured level above the threshold.

| Noise | Cases | Would widen a simultaneous quake | A quake of the last 150 s | Starts an event |
|---|--:|--:|--:|--:|
| Buses and construction | 1,344 | 21 → 7 | 6 → 6 | 0 |
| Thunder and sonic booms | 576 | 118 → 67 | 25 → **26** | 0 |
| Power faults, sirens, trains and coincidences | 1,344 | 102 → 61 | 12 → **13** | 0 |

These ran before the gain for dense neighborhoods, which only lowers forecasts. The detector and its cases also changed between the two runs.

## Results

**Small networks gained. The city gained little for slowly starting ruptures, and its needless alarms did not fall.**

### The fit underestimates the city's needless alarms

The first committed weights had no gain for dense neighborhoods. Their recordings of 27 test quakes of M3.5 to M5 showed 6.3% needless alarms, but a replay gave 11.8%, against 10.0% with the previous rule. The virtual mesh
agreed with the replay on the four quakes that were compared. A recording has 40 neighborhoods, and a city alarms on the highest of about 1,000. That is the likely cause, and the fit should record them all.
In four traced quakes, the area widened at measured peaks of only 0.02 to 0.05 m/s². The source's zone reached at most 3 km in them.
**The earlier guess that the source causes half of the city's needless alarms is not confirmed.** It rested on 8 quakes.

| On the recordings of the city | Needless, 46 test quakes | M6+ in training: p50 / p99, s |
|---|--:|---|
| No factor | 5.1% | 1.05 / 1.55 |
| The weights, with a gain of 1 | 5.9% | 0.90 / 1.35 |
| **With 0.5** | 4.7% | 1.00 / 1.50 |
| With 0.35 | 3.9% | 1.00 / 2.34 |
| A refit with half the cost of a delay in the city | 4.6% | 1.00 / 1.80 |
| A refit with four times the cost of a needless alarm there | 6.3% | 1.00 / 1.50 |

A gain of 0.4 was preferred, but left 10.6% of a dense district late in a test that allows 10%. These 46 quakes chose the gain, so they are no longer unseen.

### Replay, on the same cases before → after

The earlier figures had an older detector. The city ran for 4 s, with the gain of 0.5. The others ran for 7 s, on test seeds that this fit never used.

| Nodes | Quakes | p50, s | p99, s | Late or never | Needless (worst quake) |
|--:|---|---|---|---|---|
| 38,000 | M6+ (20) | 1.15 → 1.09 | 1.90 → 1.85 | 0% | |
| | M3.5 to M5 (46) | 0.96 → 0.71 | | 0.7 → 0.8% | 7.9 → **8.6%** (72%) |
| 1,000 | M6+ | 1.11 → 0.85 | 1.81 → 1.66 | 0% | |
| | M6+, impulsive | 1.05 → 0.64 | 3.61 → 3.56 | 0.1% | |
| | M3.5 to M5 | | | 1.7 → 0.7% | 2.8 → **3.3%** (12%) |
| | Outside | 1.71 → 1.53 | | 0% | |
| | Real | 1.47 → 1.16 | | 0.8% | 0.9% |
| 30 | M6+ | 0.92 → 0.89 | 2.28 → 2.31 | 3.3 → 2.8% | |
| | M3.5 to M5 | | | 8.8% | 1.0% |
| | Outside | 1.77 | | 1.6% | |
| | Real | 0.86 → 0.85 | | 1.7% | 0.1% |

The two small networks have 379 cases together, with 10 to 30 in each row of 1,000 nodes.

### The virtual mesh, on new seeds

These are test seeds from 200, at commit `3046d0d`, with the functions of `benchmarks.alarms measure --mesh`. **That commit precedes the gain of 0.5**, which changes only the city's rows.
The city's quakes share one network, and ran for 4 s. The others ran for 7 s. The runs were stopped for lack of time, so the samples are small.

| Nodes | Quakes | Cases | p50 / p99, s | Late or never | Needless (worst quake) |
|--:|---|--:|---|--:|--:|
| 38,000 | M6+ | 7 | 0.88 / 1.61 | 0% | |
| | M3.5 to M5 | 8 | | 0% | 14.6% (61%) |
| | M2.5 to M3.5 | 3 | | | 0.5% (2%) |
| | Real | 3 | 0.88 / 1.17 | 0% | 0.3% (1%) |
| 1,000 | M6+ | 8 | 0.91 / 2.27 | 0.9% | |
| | M3.5 to M5 | 7 | | 5.0% | 6.5% (30%) |
| | M2.5 to M3.5 | 13 | | | 0.2% (3%) |
| | Outside | 5 | 1.75 / 3.01 | 0% | 0% |
| | Real | 4 | 0.58 / 1.07 | 0% | 0.6% (2%) |
| 30 | M6+ | 42 | 1.00 / 2.39 | 4.2% | |
| | M3.5 to M5 | 37 | | 2.8% | 1.6% (28%) |
| | M2.5 to M3.5 | 63 | | | 0.4% (6%) |
| | Outside | 21 | 2.12 / over 7 | 3.5% | 0% |
| | Real | 20 | 0.96 / 4.48 | 1.4% | 0.6% (10%) |

At that commit, `benchmarks/strong_shaking.py` found no absent or late alarm among 1,042, in 4 new seeds of each of its five families with 30 nodes. Three swarms and three slow ruptures failed
`no_missed_quake`, which was not compared with the previous rule.

### Load

Two M6.5 among 3,000 nodes at the city's density, before the gain of 0.5. The baseline is [the first rule from observed shaking](alarm-from-shaking.md), and other changes to the mesh lie between the two.

| Busiest second, datagrams | Baseline | Now |
|---|---|---|
| Aggregator | 406; 327 | 328; **339** |
| Associator | 1,603; 1,489 | 1,333; 1,373 |
| Committee | 343; 295 | **388; 345** |
| Ordinary node | 32; 29 | **46; 31** |

The committee's growth is shaking reports, relay requests and their acknowledgements. Earlier figures included an artifact: an associator that started under 30 s ago polls all its cells,
which was a quarter of its peak. The benchmark now waits 33 s. A search for peaks still takes about 1 ms, but reaches that cost 0.3 to 0.6 s earlier in a quake.

## A refit on all neighborhoods gained nothing

The commit "Refit the forecast on all neighborhoods, without the dense gain" records every district's neighborhoods, and gives the networks the site count instead of the gain of 0.5. The next commit removes it.
It was fitted on rounds 31 to 60, which is half of the small networks' cases, and judged on the recordings of test rounds 300 to 310.

| | Cost in training; test, s | City, test: M6+ p50 / p99 (11) | M3.5 to M5: needless (21) | Real: late (30) |
|---|---|---|--:|--:|
| The earlier weights with the gain | 2.158; 1.85 | 0.90 / 1.45 | 8.0% | 2.0% |
| The refit | 2.161; 1.99 | 0.90 / 1.45 | 8.1% | 9.1% |

So the gain is about what a fit finds, and these features hold no more. Other changes were tried on the city's 330 training recordings, in which M3.5 to M5 has 5.3% needless and 2.2% late alarms:

| Change | Needless | Late | Other cost |
|---|--:|--:|---|
| No forecast from the first picks | 2.6% | 3.9% | M6+ takes 2.00 / 4.00 s instead of 0.90 / 1.40 s |
| Measured levels above the alarm's count 0.7 | 5.0% | 3.0% | |
| The forecast falls to 0.7 between 1 and 2 s after the first P wave | 5.0% | 2.2% | M6+ p99 1.50 s. Real records' needless alarms fall from 3.1 to 2.1%. |
| Both, to 0.5 | 4.7% | 3.2% | M6+ p99 1.50 s, and real records' 4.75 instead of 2.5 s |

None was adopted. The quakes with many needless alarms have a median intensity of 3.1 to 3.9, just below the threshold, and sites scatter by more than the distance to intensity III.

**Run 4's slowest decision was not slow.** Its M7 outside the network alarmed after 3.76 s. For 3 s, that rupture is a nucleation of 0.01 m/s² at the first 100 nodes, which the detector estimates as M3.2 to M3.9. Their median level
is still 0.01 m/s² at 3.25 s and 0.44 m/s² at 3.5 s, and a replay alarms half of the city at 3.60 s. An earlier alarm would also sound for every M3.

## At the release (`ef23e558`)

| Nodes | Quakes | Cases | Decision, p50 / p99, s | Late or never | Needless (worst quake) |
|--:|---|--:|---|--:|--:|
| 38,000, replay | M6+ | 13 | 1.02 / 2.18 | 0.0% | 0.0% |
| | M6+, impulsive | 7 | 0.56 / 1.56 | 0.0% | 0.0% |
| | M5 to M6 | 38 | 0.80 / 1.75 | 0.1% | 0.5% (12%) |
| | M3.5 to M5 | 53 | 0.72 / 3.31 | 1.0% | **10.7%** (65%) |
| | M2.5 to M3.5 | 29 | | 100% | 0.2% (3%) |
| | Outside | 6 | 1.81 / 2.40 | 0.0% | 0.6% (4%) |
| | Real | 37 | 0.87 / over 4 | at most 11.6% | 0.7% (6%) |
| 1,000, mesh | M6+ | 18 | 1.11 / 2.31 | 0.6% | 0.0% |
| | M6+, impulsive | 9 | 0.73 / 3.11 | 0.0% | 0.1% |
| | M5 to M6 | 16 | 0.87 / 1.70 | 0.2% | 0.9% (6%) |
| | M3.5 to M5 | 21 | 1.12 / 2.92 | 2.2% | 4.3% (27%) |
| | M2.5 to M3.5 | 25 | | 83% | 0.1% (2%) |
| | Outside | 7 | 2.34 / 3.61 | 0.2% | 0.6% (2%) |
| | Real | 36 | 1.12 / 4.92 | 2.3% | 1.3% (28%) |
| 30, mesh | M6+ | 75 | 0.86 / 2.26 | 5.2% | 0.0% |
| | M6+, impulsive | 39 | 0.84 / 1.67 | 0.3% | 0.0% |
| | M5 to M6 | 54 | 0.86 / 2.10 | 4.0% | 0.0% |
| | M3.5 to M5 | 93 | 0.70 / 3.65 | 4.8% | 3.0% (74%) |
| | M2.5 to M3.5 | 111 | | 22% | 0.5% (17%) |
| | Outside | 33 | 2.05 / 6.04 | 0.0% | 0.9% (22%) |
| | Real | 99 | 0.93 / over 7 | 6.8% | 0.3% (10%) |

These are test rounds from 600, with the functions of `python -m benchmarks alarms measure`, and 200 residents a case. The runs were stopped at a fixed time. The city was a replay, of 4 s for large, outside and real quakes and 5 s for the others.
The smaller networks ran for 7 s in the virtual mesh. A resident who is not alarmed by the end counts as late, even if the S wave comes later, and needless alarms after the end are not counted. Under M3.5, very few residents
reach intensity V, so the late shares of those rows rest on single homes.

**Small quakes can be worse than that table.** At `6ce36f44`, which has the same rule, two point sources that ran for 11 s among 38,000 nodes in the virtual mesh needlessly alarmed 14% (M3.2) and 4.3% (M3.0) of the nodes. Both passed every check. Replays of their first 7 s
gave 12.6% and 2.6% with patches, and 12.6% and 2.5% without.
