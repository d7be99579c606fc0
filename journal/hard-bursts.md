# Measuring and lowering the false alerts of buses

## Problem

The city has 3.3 million groups of bursts a year, and the target is under one false alert. A replay takes half a core-second, so plain sampling had covered 226 groups, which excludes only rates
above 68 a year. Oversampling growing amplitudes gave 9 ± 9 at 1,000 nodes, from one sample. Both used the pick-level generator, whose picks have no frequency, phase hint or level, so they said nothing about the alarm.

## The estimator

`benchmarks.detection.splitting` follows the *margin* of a group, its highest log odds minus the threshold, through rising levels. A sample is a group of the burst schedule, a waveform seed for each shaken node, and
a seed for the background. Each mutation redraws one of those parts from the generator, so the Metropolis rule is just "keep it if it reaches the level". The picks come from the picker.

The first version kept the survivors of a level as they were, and mutated only their copies. A test on a normal distribution, whose true rate is 3.40, showed that to be a mistake. With 2,500 populations of 24:

| | Mean | Median | Highest |
|---|--:|--:|--:|
| Only the copies are mutated, twice | 4.8 ± 0.7 | 0.4 | 1,168 |
| All are mutated once | 3.9 ± 0.3 | 0.4 | 417 |
| **All are mutated twice (kept)** | 3.49 ± 0.14 | 1.6 | 164 |

Even so the median is half of the mean, so an estimate from a few cities is more likely low than high. Real bursts mix worse than this example, because their margin depends mostly on where the sources lie.

Not kept: Gaussian latent variables under the pick-level generator. They allow smaller steps, but the picker costs only as much as the replay, and is what the product runs.

## What the hard bursts are

A search that keeps every mutation which does not lower the margin reaches an alert within 70 replays in about one network of ten, among those of 300 to 2,000 nodes and their fragments. In the ten hardest of a first search,
the picks had a radius of 3 to 9 km, and mostly grew by a factor of about 3 at 12 to 13 Hz, with nearly every passed site picking. Six had their highest margin within 0.65 s. That is what the first half second of a weak P wave looks like.

## Options

Each row has the fall in the margins of hard bursts that were not fitted, and the cost to the live quakes of the test split. Those bursts were found with the earlier weights, which flatters any other weights a little.

| Change | Margin | Mean latency |
|---|--:|---|
| A threshold 2 or 4 higher, from 150 live nodes | −2, −4 | +27, +58 ms, and 19 or 27 late instead of 14 |
| A prior 2 or 4 higher for local sources only | −1.8, −3.8 | +13, +30 ms, and 16 or 21 late |
| A threshold 4 higher while two neighborhoods hold all picks but two | | +27 to +30 ms from 50 live nodes |
| A continued fit on hard bursts | −3.5 | +9 to +20 ms; behind a burst +53 ms, and 6 of 1,306 late instead of 2 |
| The same, with a fifth of the penalty on changed outputs | −3.2 | +1 to +12 ms, but 17 instead of 9 false alerts under 50 nodes |
| The penalty draws quakes 1.5 *above* their earlier log odds, and holds networks under 300 nodes | −2.3 | +1 to +8 ms |
| Without districts of 200 nodes | −1.9 | 0 ± 1 ms |
| **And a second search, with those weights (kept)** | −2.4 | 0 to +4 ms; behind a burst +5 ms, and 3 late instead of 2 |

- The fit lowers the log odds around each hard burst, where few training quakes object. Raising the anchors of the quakes makes it cut around them instead.
- A district of 200 nodes in a network of 400, which only the fault campaign has, looks like a network of 200. Its bursts made such networks 8 ms slower.
- A new search against an intermediate fit, on 60 networks that it had not seen, reached an alert in 1, against 6 with the earlier weights. So the gain is not only an effect of selection.

The late quakes and false alerts of the other test cases stayed the same, as did those in a coda. With noisy chips, 17 of 235 are late instead of 16, and 6 of 1,360 noises alert instead of 5.

`train-bursts` gives equivalent weights, not the same bytes: the first search for the kept weights used 300 networks, some with an intermediate fit, and the second 100.

## Results

[The results](details/detector.md#false-alerts) have the kept weights. The earlier weights were measured only with the first version of the estimator, on six cities of 1,000 nodes: 55,000 a year at a margin of −11, 1,750 ± 450 at −8,
190 ± 70 at −5, and 0.9 ± 0.8 alerts, 0.7 of which sounded. The kept weights have 15,000 at −11, where both versions are plain sampling. Above that, the errors are too large to compare. Splitting was checked against plain sampling
in one city only, where both are too coarse to show more than the order of magnitude. A city of 38,000 nodes takes 10 core-minutes, and a firm figure needs about 100.

**Not tried:** the same for thunder and returning power in networks of under 50 nodes. The first fit already had thousands of those cases, and [each avoided false alert costs a late one](decision-refit.md#fitting-the-thresholds) there.
