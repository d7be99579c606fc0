# Magnitude from short records

## Problem

The target is an error under 0.3 by 3 s. The first estimator, a weighted median of each site's own magnitude, had a p90
of 0.47. It was 1.7 too low for large quakes at that time while stating a much smaller uncertainty. It also ignored a
site's later triggers, so a main shock could stay behind its foreshock's magnitude, and a foreshock with its own ID
ended over 1.3 too high in 6 of 15 cases.

## Saturation

Plain inversion gave M8.0 for an M6.5 under a small network, because amplitude saturates near the source. A
Gutenberg-Richter prior with a source scatter of 0.12 log units gave 5.6 to 6.1 in three such cases, and 0.07 gave 5.9
to 7.1. Picks without updates still use 0.07.

## Options

Tuning seeds, waveforms through the picker. "Joint" is one posterior for all sites, with a rise time that depends on
magnitude and with each site's successive triggers joined into one record.

| Estimator | Typical, p90 at 3 s | M5.5-7.5, bias at 3 s (30) | 3 km network, final bias and p90 (30) |
|---|---|---|---|
| Median of sites | 0.33 (60) | -1.69 | +0.22, 1.05 |
| Joint, full likelihood, b = 0.4 from M4 | 0.24 (60) | -1.09 | +0.96, 2.53 |
| Joint, mean residual only, b = 0.4 | 0.37 (60) | -1.33 | +0.20, 1.02 |
| The same, b = 1 | 0.37 (60) | -1.74 | -0.13, 0.58 |
| b = 0.55, and a decayed record counts as complete | 0.30 (60) | -1.47 | +0.06, 0.79 |
| b = 0.6 | 0.42 (200) | -1.48 | +0.22, 0.88 |
| b = 0.6, full likelihood | 0.40 (200) | -1.34 | +0.73, 2.03 |
| **b = 0.8 from M5** | 0.39 (200) | -1.47 | +0.26, 0.66 |

The full likelihood reads growth from the differences between sites. But only sites whose peak grew send late updates,
which probably looks like growth too, and it failed in small networks. Its 0.24 did not survive 200 seeds.

## Result

On new seeds (from 20,000), first estimator against the final one:

| | Median of sites | Joint |
|---|---|---|
| Typical, p50/p90 at 3 s (100) | 0.16/0.37 | 0.16/0.44 |
| Large, p50/p90 at 3 s (40) | 1.39/2.32 | 1.14/2.08 |
| Large, within 2σ at 3 s and at the end | 25%, 88% | 48%, 100% |
| 3 km network, p50/p90 at 3 s, and within 2σ at the end (30) | 0.29/1.00, 70% | 0.44/0.95, 93% |
| Main shock after a foreshock, worst final underestimate (40) | 0.98 | 0.65 |

**The p90 at 3 s did not improve.** The generator's source term alone, 0.12 log units, is about 0.2 in magnitude, or a
p90 of 0.33, and a tenth of the quakes are above M5 and still growing. The joint estimator was kept for large quakes and
for its uncertainties. The dominant frequency would help on synthetic data, but only because the generator gives it no
scatter per quake, so it is not used.

A wrong guess: one posterior would also serve picks without updates. Their errors are so wide that the prior gave M5.4
for an M7. They are now inverted sharply, with a fixed σ of 0.9.

## The floor, and the number of versions

The generator's source term can be read back from its seed. An estimator that measured the amplitudes perfectly would have a p90 of
0.24 on 30 quakes at 8,000 nodes, and 0.30 on 120 at 400 nodes. At 3 s the estimate had 0.28 and 0.38. Most of that error is
the source term, which peak accelerations cannot remove.

With site delays, the joint fit doubled the depth in the first 2 s (28 km for 12). Where the wave is still passing, only early picks
have arrived, and a proposal has no silent sites to show that. The fit now omits picks predicted within 2 σ of a district's latest one.

| Tuning seeds, 8,000 and 400 nodes | p90 at 3 s | Versions per event |
|---|---|---|
| Before | 0.28, 0.38 | 5.6, 4.0 |
| Omit the passing front | 0.26, 0.38 | 5.5, 4.0 |
| With 3 σ, and the posterior median | 0.23, 0.36 | 5.5, 3.8 |
| With 3 σ, and a prior that falls from M4.5 | 0.23, 0.40 | 5.6, 3.7 |
| With 3 σ, and only the longer half of the records | 0.32, 0.39 | 5.4, 3.8 |
| A version needs 0.2 in magnitude (1 σ for a decrease), or 0.5 km and 1 σ | 0.33, 0.40 | 3.9, 2.7 |
| **0.15 (0.7 σ for a decrease), or 0.5 km and 0.7 σ** | 0.29, 0.38 | 4.6, 3.3 |

The median and the steeper prior lower the early versions by 0.1, which is the dangerous direction, so the mean stays. The tuning
seeds were favorable: on new ones, the p90 at 3 s was 0.51 at 38,000 nodes (24 quakes) and 0.49 at 200 (100).

## Growth as a second measure

Mean log peaks of generated P records (m/s², citywide) show what no estimator can recover.

| Record | M3 | M4 | M5 | M6 | M7 |
|---|--:|--:|--:|--:|--:|
| At the trigger | -1.86 | -1.69 | -1.61 | -1.61 | -1.58 |
| 0.25 s | -1.67 | -1.29 | -1.15 | -1.18 | -1.16 |
| 1 s | -1.62 | -1.02 | -0.53 | -0.43 | -0.42 |
| Share of 1 s records whose peak is in the last third | 11% | 40% | 79% | 91% | 91% |
| The same at 2 s | 0% | 6% | 40% | 82% | 93% |

That share is logistic in magnitude, and independent of distance, gain and the source term. The generator gives durations no scatter per
quake, so the estimator assumes a heavy-tailed one of 0.3 in magnitude. The rise also got the exponent 1.3, and now shortens below M4.5.
The same recorded inputs, 157 quakes a column:

| | M5.5-7.5 at 3 s: bias, within 2σ | At 6 s | M4+ at 3 s: p50/p90 | M2.5-4, first version: bias |
|---|---|---|---|--:|
| Before | -1.36, 35% | -0.63, 71% | 0.17/0.43 | +0.20 |
| New rise | -1.37, 36% | -0.64, 68% | 0.17/0.41 | +0.05 |
| And growth | -1.23, 47% | -0.46, 80% | 0.19/0.43 | +0.06 |
| And b = 0.8 from M4.6 | -1.25, 44% | -0.49, 80% | 0.15/0.43 | +0.06 |
| Or b = 0.5 from M4 | -0.97, 74% | -0.29, 92% | 0.19/0.53 | +0.04 |
| Or b = 0.6 from M4.3 | -1.12, 64% | -0.35, 89% | 0.16/0.46 | +0.06 |
| **The same, with records up to the predicted S** | -1.07, 66% | -0.32, 94% | 0.15/0.46 | +0.06 |

**The p90 at 3 s again did not improve.** At city density the first version has little but triggers: its bias was -0.85 for M4 or more, and
+0.14 for M2.5 to M4. Removing the first would add as much to the second, and sound sirens for small quakes, so it stays.

On new seeds (from 600,000; 200 nodes), M4+ had 0.14/0.33 at 3 s (100 quakes), and M5.5-7.5 a bias of -0.64, with 92% within 2σ (60).

## Memory

A detector of 2,500 nodes holds 3.8 MB after each of 12 successive quakes, with a peak of 6.5 MB (`tracemalloc`), so the growth of an
associator's memory is not a leak in tracking.

## Real records

All figures above come from a generator that shares the estimator's relations. On the training split of the
[quake benchmark](quake-benchmark.md), 2σ covered 37% of the magnitudes of real records, and Kaikōura (M7.8) ended at
M5.1 on a pilot 30 km away. The cause was the distance, not the amplitude relation: a small network fitted every quake
10 to 20 km away, and the magnitude took that distance as known.

The replacement samples the hypocenter's posterior from the P times, and weighs the samples by the S picks and by the
amplitudes. Options that were considered and not built: an oct-tree (it covers a narrow ridge with few cells), a bank of
Gauss-Newton fits by distance (more code, no rings), and a network that maps features to a magnitude (24 real events are
too few, and it cannot be read).

### The amplitude model

Bias and RMS error of the last estimate, with the true hypocenter, on the training split:

| Model | Real, M4-5.5 | Real, M5.5+ | Ruptures, M5.5+ | Generator, M5.5+ |
|---|---|---|---|---|
| Maximum likelihood, peak and recent share | -0.07, 0.33 | -0.52, 0.79 | -0.77, 1.05 | -0.52, 0.78 |
| Nodes also report at 6, 12 and 24 s | +0.08, 0.37 | -0.48, 0.55 | -1.00, 1.06 | -0.39, 0.48 |
| And a mostly discriminative fit, and a prior that fades | +0.52, 0.62 | -0.03, 0.31 | -0.42, 0.67 | -0.14, 0.23 |
| And a floor for the coda | +0.46, 0.65 | -0.23, 0.43 | -0.56, 0.80 | -0.14, 0.33 |
| And reports end once the shaking is under a fifth | +0.32, 0.51 | -0.23, 0.48 | -0.55, 0.73 | -0.15, 0.28 |

The fit and the fading prior changed in one step, so their separate gains are unknown. Plain likelihood gave a rise time of
7.6 s at M5. The archives hold mostly the small quakes that shook hard, and the fit probably used the rise to flatten the
scaling with magnitude. With a weight of its own for that slope and a minimum duration, the rise became 0.63 s at M5 and 0.49
decades per unit, as rupture physics predicts, and the end-to-end bias of the generator's M2.5-3.5 fell from +0.42 to +0.24.

Wrong guesses: that the dominant frequency would help (the S waves of M4.2 and M7.8 both had 5 Hz), and that depth would weaken the
shaking as distance does (the fitted weight is 0.57).

### The published point

| Choice | Effect, training split |
|---|---|
| The typical distance in the mean direction | Right local shaking, but a ring gives an arbitrary direction: median error of the first version 8.9 km under a 2 km network |
| The same, shrunk by how well the direction is known; a prior with a local part; less shared delay | 3.4 km. Kept. |
| A narrow prior on the distance (σ 1.2 for 2.2) | Under the network 3.4 to 3.1 km, but 2σ covered 55% of first epicenters outside it, for 82% |
| 35% of the depth as model error | 2σ covers 94% of the depths on real stations, for 67%. Slow upper layers imitate a shallower source. |

The price of allowing distant sources is paid under small networks: the median error of simulated ruptures rose from 1.2 to 2.1 km.

S picks were at first never found, because the P pick's updates include the S peak, so no later pick was stronger. In picks
files they were never used, because a track was rebuilt only when it gained P picks.

### One wrong station

Shift of the last epicenter in σ, p90 and worst of 24 cases, if the first station is listed 10 km off:

| | Shift | Magnitude, worst |
|---|---|--:|
| Residuals clipped at 2.5σ | 2.25, 3.95 | 1.41 |
| And an isolated site omitted | 0.75, 1.85 | 0.41 |
| And the largest studentized residual omitted | 0.41, 0.91 | 0.20 |
| For comparison, adding that station without a fault | 0.54, 0.99 | 0.69 |

### CPU

The first version made a replay 29% slower: an update cost twice as much. Updates now slow down sooner, to one in 4 s, and the wave
is refitted after 18% more picks instead of 10%.

Four alternating replays of eight quakes on a shared machine then took 1.9 to 2.5 s, against 1.8 to 2.3 s before.

### The test split

cc72024 against 89c62ed, which also has the new decision model and so alerts more of the hard cases:

| | Before | After |
|---|---|---|
| `real`: 2σ covers the magnitude: first, 3 s, last | 33%, 29%, 44% | 82%, 93%, 98% |
| `real`: 2σ covers the epicenter: first, last | 63%, 64% | 95%, 96% |
| Last magnitude within 0.4 under the network: `real`, `recorded` | 41%, 69% | 60%, 100% |
| Last epicenter under the network, p50: `real`, `recorded` | 1.4, 1.8 km | **2.3, 3.3 km** |
| Last magnitude bias: `deep`, `outside` | -2.14, -2.24 | -0.61, -0.45 |
| Second IDs: `real` within 20 s, `deep`, `outside` | 8, 2, 13 | 0, 0, 2 |
| Pairs in time: picks, waveforms | 11 of 60, 4 of 37 | 53 of 60, **0 of 37** |
| Ridgecrest: 2σ covers the epicenter: first, last | 76%, 86% | 76%, **79%** |
| Kaikōura, Anchorage and Toms Place on a pilot, last | 5.1, 5.1, 3.2 | 7.3, 6.7, 4.3 |

With the old decision rule, the new estimate covered 90% at Ridgecrest in both versions; the loss was not traced. On the waveform generator, to which the old
estimator was matched, the error at 3 s rose from 0.14/0.33 to 0.34/0.60 (p50/p90; 30 quakes at 100 nodes against 100 at 200). The last is 0.15/0.28.

## A trained estimator, and why the physical one stays

A network (two layers of 32) was given 16 features of the wave fit, the time from P to S, and robust means of the records. It returned a
correction of the distance, the magnitude and all uncertainties. About 4,000 training cases were cross-validated in three folds, the real
records by event. The physical model had been fitted to these real events, which favors it. The prototype was not committed.

| Training split | Physical | Network |
|---|---|---|
| Simulated ruptures under the network: last epicenter, p50 | 2.0 km | 0.9 km |
| Real records under the network: the same | 1.8 km | 1.2 km |
| Real records under the network: last magnitude within 0.4, and within 2σ | 50%, 89% | 48%, 77% |
| Real records outside it: 2σ covers the epicenter, first and last | 92%, 95% | 51%, 72% |

It learns the simulators, and is overconfident on a real event that it has not seen. With the dominant frequency it told generated
M6+ from M3.5 in a median of 0.52 s instead of 1.25 s, but real quakes in 0.98 s instead of 1.03 s. Both simulators give a rupture its final
spectrum from its first sample, so **a gain from frequency on simulated quakes is no evidence**.

### Would other measurements help?

Linear regressions on the whole records of the 24 training events, with the true distance, leaving out one event at a time:

| Inputs | Error of an event, σ | Within 0.4 |
|---|--:|--:|
| Peak acceleration | 0.86 | 33% |
| Peak velocity | 0.82 | 29% |
| Peak displacement | 0.67 | 46% |
| Peak acceleration and the duration of 5 to 90% of the energy | 0.42 | 71% |
| All four | 0.43 | 71% |

The guess that nodes should send velocity or displacement was wrong. A measured duration is the promising addition, but with one station
for most events, none of these reaches 80%.

### Other options

- **The medians of six groups of records**, weighted by duration, in place of 16 sampled sites. The last magnitude of simulated ruptures had a
  bias of -0.23, but large ruptures were told from small ones later (median 3.0 s against 2.1 s, with the location changed too). Not adopted.
- **A prior of b = 0.45** instead of 0.6 raised the coverage of first real magnitudes from 84 to 90% in that variant. It raises every early magnitude by
  about 0.15, so it needs a new fit of the alarm rule, which was not made. Not adopted.

## The epicenter under the network

The best fit of the P times had a median error of 0.9 km on real training records, and the posterior's center 1.8 km: the center follows the tail
of distant sources. Other centers (weighted by 1/distance, or the geometric median), other priors and other covariances all stayed
between 1.6 and 2.1 km. Clipping the best fit to the posterior's quartiles gives 1.0 km, and costs 1 km of 12 outside the network. The local
and elevation terms of the covariance made almost no difference.

At Ridgecrest, many of the uncovered epicenters come from waves that took the S picks of the nearest stations for P. They leave picks unexplained: the fifth
of last versions that left most was 8.2σ off at the p85, and those that left none 1.4σ. A variance of the unexplained share times the squared station
spacing raises the coverage of last versions from 75 to 92%, while their median σ grows from 1.4 to 1.6 km. That of first versions grows from 1.6 to 6.1 km.
This reports the error, and does not repair the association.

With a random station listed 9 km off (386 trials, 12 to 30 picks), the epicenter moves by 1.3 km at the p90 and 29 km at worst under the two outlier
rules. Refitting without the pick of the largest Cook's distance gives 0.9 and 10 km, together with the new center. The p99 stays near 4.7 km.

The best-fitting hypocenter is `9079442`. The next commit removes it until it has passed the tests and recorded seeds.

## Growth across sites

Mean log peaks at 10 km, in records of 0.25, 0.5 and 1 s, are -1.65, -1.61 and -1.59 for finite ruptures of M3 to M3.5, and -1.31, -1.04 and -0.71 from M6. Real records of M4 to M5 do not grow, and
those from M5 grow by 0.4. The slope does not depend on the source's strength, so it also shows a weak start. The estimator averaged it away. The earlier "full likelihood" failed on late
updates, which only growing sites send; those up to 1 s are unconditional.

Median and p90 of the alarm for finite ruptures, in training, with every estimate published and the rule refitted for each row:

| Change | s | Kept |
|---|---|---|
| None | 1.60 / 3.40 | |
| Peaks and decays weighted by the squared duration | 1.85 / 3.70 | No |
| Only decays weighted so | 1.50 / 3.10 | Yes |
| And the slope of the residuals over the log duration, up to 1 s | 1.05 / 3.10 | Yes |
| The slope up to 3 s, or with the triggers | 1.05 / 3.35, 1.80 / 4.40 | No |
| A mixture with a weak start | The same loss, 1.022 for 1.020 | No |
| Decays compared as square roots, and three times the weight for real records in cities | 1.10 / 2.95 | Yes: a real M4.6 had fallen to M3.3 and alarmed at 4.9 s, and then at 0.8 s |
| A peak that never falls with the magnitude | 1.10 / 3.05 | Yes |
| A slope that fades with age, a limit on the rise time, or a decay σ that grows with the decay | No gain | No |

Without the monotonic peak, the model explained weak shaking as the slow start of an M8, and an M3.1 was published as M4.6 ± 1.6 after 6 s. The p99 of σ for small quakes after 4 s fell from 2.1 to 1.1.

The prior's b fell from 0.6 to 0.5. On the test split, 2σ covers 84% of first real magnitudes (82% before) and 92% of all versions. The last magnitude under the network is within 0.4 in
56% of 77 cases (60% before), and its p90 error on all real records rose from 0.80 to 0.94. With one record for most events, 80% stays out of reach.

## The best-fitting hypocenter and seed 20172

The association error of `9079442` is adopted by itself: 2σ covers 98% of first and 92% of last epicenters at Ridgecrest.

With the whole of that commit, recorded seed 20172 is late, and **the cause is in the mesh**. Other versions on one side of a partition shift the network's random draws. On the other side, the third member
of the regular majority flaps with a period of 0.7 s. The proposal arrives in time, 0.5 s after the qualifying pick. Members then alternate between regular and emergency ballots, and abandon each when their view of the majority
changes. A retransmitted `Prepare` of an abandoned ballot makes others give up their turn, and receivers hold an emergency certificate while the majority answers. With new draws from 1 s before the
alert, 0 of 40 runs are late without the commit, and 0 of 18 with it.

| Change to the election; 120 runs with random flapping | Late | Seed 20172, s |
|---|--:|---|
| None | 1 | 1.92 |
| Keep an emergency ballot once the quake has waited 2 *T* | 1 | 1.68 |
| And keep an unprepared regular ballot through a brief outage | 5 | 1.70 |
| Or stop retransmitting an abandoned `Prepare` | 1 | Passes, with the same time of the certificate |
| Or restart at a late promise | 0 | 1.68 |

None showed a gain on the class, so none was adopted, and **the fault remains in the mesh**. The best-fitting hypocenter waits for its repair. With the growth estimator and its own fit of the alarm rule, it gave
0.91 / 2.00 s for generated quakes (p50 / p99), 1.31 / 4.89 s for finite ruptures, 97% in time outside, and 9% late alarms at the pilot, for 16%.

## The coda lowered the last magnitude

With 40% of a dense district failing, an M6.8 was published as M5.9. The guess was that the records of failed nodes count as final. **That was wrong:** a short record is modelled as short, and in 16 paired cases that ended 12 s after the S wave,
that damage changed the magnitude by −0.2 to +0.2. In the mesh, eight such quakes ended at M5.2 to M6.8 *without* damage, and most had been near M7 until 26 s.

The estimate used only each site's latest update. The one at 12 s showed shaking at its peak, which takes a large rupture. The one at 24 s replaced it, and showed only that the shaking had ended at some time in between. That fits any smaller quake, so
the saturated peaks decided. The options ran on the recorded inputs of 331 cases of the training split. Each cell has the bias and the RMS error of the last magnitude.

| For a record in its coda, use | Real, under M6 (90) | Real, from M6 (23) | `long` (50) | `deep`, from M6 (11) |
|---|---|---|---|---|
| The latest update (before) | +0.14, 0.45 | −0.59, 0.88 | −0.60, 0.85 | −1.02, 1.25 |
| Its geometric mean with the last one before the coda, if that is 6 s long | +0.21, 0.43 | −0.45, 0.78 | −0.44, 0.66 | −0.61, 0.86 |
| **That earlier update itself (kept)** | +0.24, 0.48 | −0.28, 0.76 | −0.21, 0.52 | −0.12, 0.51 |
| The same, from 3 s | +0.37, 0.61 | −0.17, 0.60 | −0.21, 0.52 | −0.12, 0.51 |

No estimate of a quake's first 6 s changes, and the amplitude model was not refitted. On the test split, with seeds from 9,700,000 and 10 to 150 nodes (`damage`: to 100), each cell has before and after:

| Family | Cases | Median error | Within 0.4 | Over 0.8 too low | Over 0.8 too high |
|---|--:|---|---|---|---|
| `long` | 50 | −0.60, +0.08 | 19, 34 | 19, 0 | 0, 1 |
| `damage`, the main shock | 120 | −0.43, +0.12 | 56, 91 | 31, 12 | 0, 0 |
| `inside` | 50 | −0.39, −0.20 | 25, 29 | 8, 0 | 0, 1 |
| `deep` | 30 | −0.98, −0.19 | 7, 13 | 17, 5 | 0, 4 |
| `outside` | 44 | −0.31, −0.18 | 25, 26 | 7, 4 | 0, 1 |
| `real` | 145 | −0.01, +0.22 | 64, 86 | 6, 1 | **17, 32** |

With 40% failing, the eight quakes in the mesh now end at M5.6 and M6.4 to M7.5, instead of M5.2 to M6.3. The one at M5.6 falls after 8 s and was not traced. In another, the estimate dips by 0.7 at that time, when a few records
report 3% of their peak, probably from a whitened later trigger.

**The costs.** Real records are more often too high: the p90 of their error rose from 0.94 to 1.09, while the median fell from 0.46 to 0.28. And 3 more of 1,544 quakes share an earlier quake's ID, all 13 to 21 s after an M6.4 to M7.1.
A higher magnitude allows a longer rupture, and the score of separation was fitted to the lower ones.
