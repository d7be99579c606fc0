# When to wake someone

This rule is now one of two forecasts, with other values. See [alarming from the observed shaking](alarm-from-shaking.md).

## Problem

A tiny quake must wake nobody, yet the first magnitude of a large one is too low. The rule must be the same for sirens,
notifications and a page written in JavaScript.

## Options

- **A minimum magnitude**, as ShakeAlert's apps use (4.5), stays silent until the estimate has grown. Under a city the
  whole warning lasts a few seconds.
- **Intensity from the best magnitude** has the same delay, though less of it.
- **Intensity from the magnitude plus its uncertainty** (chosen for the first release), capped at one unit and evaluated on every version.
  In seven stand-in runs with magnitudes of 4.0 to 4.4, first versions had an uncertainty of 0.26 to 0.77 and an
  error of -0.3 to +0.4. At intensity 4 the sum must reach 3.1 at the epicenter and 4.3 at 10 km. The cost is that a
  quake near magnitude 2.5 can sound directly above itself. The rule was not tested on records of large quakes.

For the page, a JavaScript copy of the ground-motion model would drift from the Python one, and a forecast per subscriber would
need exact positions and an encoding each. The frame carries a 12-row profile by distance instead.

## A margin that depends on what the quake has shown

The recalibrated estimator gives about M4 ± 1 as the first version of any quake, which is honest. With a margin of one standard deviation, an M3
then alarmed 6 to 22% of a city below intensity III. With the earlier estimator the same rule gave 0.4 and 1.7%, but its overconfident magnitudes left 19% of the
strongly shaken residents of large finite ruptures, and 44% for those outside the city, without an alarm before the S wave (42 training quakes each).

`python -m benchmarks.alarms --seeds 12 compare` has 36 test quakes of each family, on 100, 400 and 1,500 nodes. `generated` quakes are those of
`simulate`, replayed for 5 s; the others are finite ruptures or real records, replayed for 10 s. `inf` is later than that.

| Rule | generated-large: p50 / p99, s | large: p50 / p99, s | outside: in 3 s, or 5 s before S | all: after S | generated-small: needless | small: needless | moderate, real: needless |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Adopted | 0.98 / 1.96 | 1.77 / 6.29 | 88% | 2.3% | 0.7% | 1.0% | 5.2% |
| Its floor | 0.90 / 1.55 | 1.45 / 6.29 | 93% | 1.9% | 0.9% | 1.0% | 5.3% |
| Ramp from M2.90 | 0.81 / 1.96 | 1.32 / 6.29 | 91% | 1.6% | 7.2% | 1.1% | 5.9% |
| Ramp from M3.10 | 0.87 / 1.96 | 1.38 / 6.29 | 91% | 1.9% | 4.3% | 1.1% | 5.6% |
| Ramp from M3.50 | 1.18 / 2.11 | 2.13 / 6.29 | 83% | 2.8% | 0.4% | 0.5% | 4.3% |
| Margin of 0 sigma | 2.11 / 4.79 | 3.21 / 8.13 | 30% | 7.4% | 0.4% | 0.5% | 0.4% |
| Margin of 0.25 sigma | 1.71 / 4.69 | 2.45 / 7.06 | 43% | 3.8% | 1.2% | 1.1% | 0.8% |
| Margin of 0.5 sigma | 1.28 / 3.70 | 2.04 / 5.70 | 59% | 1.9% | 3.1% | 1.9% | 1.7% |
| Margin of 1 sigma | 0.89 / 2.95 | 1.18 / 4.87 | 83% | 0.6% | 12.3% | 5.9% | 4.7% |
| Adopted, waiting with time to spare | 1.01 / 2.04 | 1.77 / 6.29 | 86% | 2.3% | 0.6% | 0.6% | 4.9% |
| PLUM, 3 km, intensity 3 | 2.53 / inf | 2.95 / inf | 49% | 7.7% | 12.0% | 9.3% | 4.0% |
| PLUM, 3 km, intensity 4 | 3.08 / inf | 4.03 / inf | 13% | 23.2% | 0.8% | 0.0% | 0.4% |
| PLUM, 3 km, intensity 5 | 3.64 / inf | 5.18 / inf | 3% | 47.7% | 0.0% | 0.0% | 0.0% |
| PLUM, 10 km, intensity 3 | 1.43 / 4.81 | 1.63 / 5.86 | 88% | 0.6% | 38.3% | 38.1% | 7.7% |
| PLUM, 10 km, intensity 4 | 1.86 / inf | 2.59 / 7.94 | 45% | 4.4% | 9.5% | 2.1% | 2.2% |
| PLUM, 10 km, intensity 5 | 2.28 / inf | 3.35 / inf | 17% | 16.1% | 1.5% | 0.0% | 0.4% |
| PLUM, 30 km, intensity 3 | 0.80 / 1.52 | 0.99 / 2.24 | 98% | 0.3% | 80.8% | 70.0% | 10.3% |
| PLUM, 30 km, intensity 4 | 0.86 / 2.06 | 1.39 / 3.13 | 86% | 1.4% | 52.6% | 19.3% | 7.9% |
| PLUM, 30 km, intensity 5 | 1.06 / 2.42 | 1.79 / 4.08 | 56% | 5.8% | 14.2% | 0.7% | 3.9% |
| PLUM, 30 km, intensity 6 | 1.37 / 3.07 | 2.33 / 5.61 | 40% | 13.0% | 2.6% | 0.0% | 2.5% |

- **A constant margin** has no good value. At under 1% needless alarms it doubles the time to the alarm. Lowering the intensity threshold instead traces
  nearly the same curve, so a fixed probability of strong shaking under a Gaussian magnitude is no better.
- **The ramp** (chosen) is a quantile of a distribution whose tail depends on the evidence: none while the quake may be small, heavy once it cannot be.
  A ramp on the magnitude itself gave 1.26 / 2.60 s for generated quakes in training. A free weight on the uncertainty came out at -0.92 and -0.97 and gave
  1.09 / 1.97 s, so the ramp is on the magnitude minus its uncertainty. It is fitted for its outcome, and is not a calibrated probability.
  **Its price** is paid in moderate quakes, which needlessly alarm 5% of the residents instead of 0.4%.
- **Waiting with time to spare** was the expected gain, and gave none: a fitted weight improved the cost by 0.5%. Within one city, small quakes already
  alarm only the few kilometers that have no time to spare. It may matter for subscribers 100 km away, whom the benchmark lacks. It also needs a later version,
  which may never come.
- **Reducing the distance by the epicenter's uncertainty** doubled the needless alarms with the earlier estimator, and raised them by half with this one.
- **PLUM** (the second strongest node within a radius, after the first alert) must wait for strong shaking near the resident, and among thousands of cheap sensors
  the strongest are site effects. At 10 km it is twice as slow as the ramp for as many needless alarms. At 30 km and intensity 5 it has the better tail
  on finite ruptures (4.1 s against 6.3 s), with 14% needless alarms on generated small quakes. Added to the ramp at 10 km and intensity 6, it costs 0.1% and takes that tail to 5.4 s, and the late
  alarms from 2.3 to 2.0%. That did not justify a second signed message with a map. The benchmark has no overlapping quakes, where PLUM would gain most.

`benchmarks.alarms fit` searches a grid on 480 training quakes. It minimizes the mean delay plus costs for late and needless alarms, with at most 0.7% needless in each
small family. The optimum is flat: a ramp from 3.25 over 0.4 to 1.5 sigma costs the same. The curve is steep on the other side, so **refit after any change to the
estimator**. At 10,000 nodes, which training lacks, five quakes a family gave 1.16 / 2.55 s and 1.5%.

The decision model was replaced after this fit. With it, the same test quakes give 0.98 / 1.91 s and 1.77 / 6.27 s, with 1.1% and 0.4% needless alarms. The rule
has not been fitted again. A ramp from 3.5 would give 0.6% and 1.17 / 2.13 s, so one of the two targets is narrowly missed at either value.

A version is now issued at once when this upper magnitude rises by 0.15. That adds about one version in the first 10 s of a large quake (10.5 instead of 9.3). Publishing
every estimate without transport, the floor, would gain only another 0.1 to 0.3 s at the median. The rest is in the waveforms and the estimator.

During an upgrade, a ramp (from 3.4) on the earlier estimator's alerts gave 1.06 / 2.01 s for generated quakes, against that release's own 1.01 / 2.09 s. For finite ruptures
the median was 2.30 s against 1.52 s, with as many late alarms.

## Push without a second alarm

Failing over between senders needs agreement on what was sent, at the moment when the database may be gone. Instead two
gateways both send, with one `Topic`, and the service worker shows a repeat silently. That doubles the CPU of the slowest output.

## How soon the amplitudes show a large quake

On about 600 training quakes under 800 to 2,000 nodes (3 to 27 per km²), a score was given the threshold that 3% of the M2.5 to M3.5 quakes ever
pass. The table has the time from the first P wave until an M6 or more passes it, p50 / p90.

| Score | Generated, s | Finite ruptures, s |
|---|---|---|
| The magnitude minus its uncertainty, as in the ramp | 1.14 / 1.45 | 2.11 / 6.81 |
| The magnitude minus 0.3 of it | 1.11 / 1.43 | 2.11 / 3.42 |
| A [trained network's](magnitude.md) magnitude minus its uncertainty | 1.15 / 1.67 | 1.94 / 3.34 |
| The same, with each pick's first amplitude and quality | 0.95 / 1.66 | 1.88 / 3.00 |

This is an empirical limit, not a proven floor. It suggests that another estimator on the same updates gains about 0.2 s at the median. Half of the
finite ruptures radiate 2% of their power for up to 2 s. Not tried: more frequent updates, and a refitted ramp with less weight on the
uncertainty, which the second row favors.

## A rule that can also lower the magnitude

In a live run with finite ruptures the alarm came at a median of 2.9 s. The benchmark now has 40 cases of each family at 100 to 3,800 nodes, and a pilot of 30 homes.
Refitting the ramp alone gained nothing (training, every estimate published: 1.55 s before, 1.60 s after), so the [estimator](magnitude.md#growth-across-sites) changed first.

Its early estimates are higher and vary more. With no margin at all they needlessly alarm 0.9 and 1.5% in small quakes, so the rule must be able to go below the estimate.

| Form, on the first estimator with growth (training) | Cost, s |
|---|--:|
| The ramp, from 0 σ up | 3.3: it cannot meet the limit on needless alarms |
| The ramp, from about -1 σ up | 1.48 |
| A margin linear in (M - M₀) / σ | 1.73 |

With the pilot and real records added to the cost, that ramp gave 1.87, a ramp from a cap of M3 1.82, and a line clipped at M + Kσ 1.81. The line was chosen, and has one parameter fewer.
Its optimum is flat: gains of 2 to 4 cost within 0.04 s. A higher gain is faster at the median, and has more alarms after the S wave.

| Test split, 1,320 cases | Before | After |
|---|---|---|
| Generated M6+, p50 / p90 / p99, s | 0.98 / 1.42 / 2.01 | 0.97 / 1.37 / **2.32** |
| Finite ruptures | 1.75 / 3.85 / 5.88 | 1.36 / 3.52 / 5.85 |
| Those that are steady, weak for up to 1 s, and for up to 2 s: p50 | 1.19, 1.90, 3.48 | 1.07, 1.35, 2.99 |
| Outside: p50, and in time | 3.03, 86% | 2.12, 94% |
| Real M6+ | 0.64 / 1.41 / 4.77 | **1.02 / 1.65** / 2.69 |
| Real M4.5 to M5 (11 cases): p50 | 0.78 | **3.53** |
| Pilot: after the S wave | 14% | **16%** |
| Needless: generated and finite M2.5 to M3.5 | 2.6%, 0.3% | 0.5%, 0.5% |
| Needless: moderate and real | 5.0% | 5.0% |
| Needless: the one real M3.2 (training) | 12% | 6% |
| Versions of a finite rupture | 10.4 | 9.6 |

The old rule was faster on real records because it alarmed on strong first peaks, which is also why it missed the limit for generated small quakes. A short, strong real quake
now looks small. A magnitude and its σ cannot say "small but strong"; that needs the observed amplitude in the alert.

### The floor

Gradient-boosted trees on the count, mean peak, growth and decay of each class of record lengths (four folds, every estimate published) alarmed finite ruptures at
1.30 / 2.85 / 3.85 s, at 0.7% needless alarms. The adopted estimator and rule are as fast at the median, and about 1 s slower at the p99. The prototype was not committed. This is an empirical limit.

- The first P at any node leads the typical arrival at the epicenter by a few tenths of a second, because of the site delays. An M3.5 and an M6 differ clearly only in the 0.5 s update. So no
  decision is likely before about 0.8 s, and with 0.5 s of delivery a median of 1.1 s is out of reach unless small quakes alarm too: a margin of 1 σ gives 0.86 s for finite ruptures, and 13 to 17% needless alarms.
- A quarter of the ruptures radiate 2% of their power for 1 to 2 s. Their strong phase reaches the first sensor only then, and is reported at the next whole second. A p99 of 2 s is impossible for them.

Not tried: amplitude updates at 0.75, 1.5 and 2.5 s, and a track that refreshes more often than 0.35 of its age.
