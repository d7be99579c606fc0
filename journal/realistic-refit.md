# Refitting the decision rule to cheap chips, sharp onsets and the mesh's updates

A fit from scratch takes 20 core-hours, so both sets of weights were continued from the present ones, with a penalty on changed outputs. The criterion was fixed first: better on
held-out seeds and real records, without more false alerts or a later first alert. **The weights for a first quake failed it. Those for a coda passed.**

## A first quake

The `realistic` cases have impulsive ruptures and real records, and 65% of their networks have the noise of an ADXL345 at some or all nodes. The present weights are late for, or
miss, 100 of 1,358 such quakes, against 18 of 1,288 `general` ones. Only 9 of the 100 are held by a gate. A noisy chip triggers at about 0.2 m/s², so its record seems to start strongly,
hardly grows, and has the high frequency of its own noise: the signs of an impact.

The fits used 600 `realistic` seeds from 50000, and 300 `general` ones from 60000 as anchors:

```sh
python -m benchmarks.decision.fit realistic-*.npz --anchor general-0.npz --anchor general-1.npz --anchor-weight 4 \
  --other-anchor-weight 0.12 --rounds 6 --initial weights.json --offset -4.5 --output refit.json
```

Each cell has the false alerts, the late or missed quakes and the mean latency of live networks, on the test split. The latency is capped at 1.3 s.

| Weights | `general`: 4,374 noises, 1,251 quakes | `realistic`: 1,360 noises, 235 quakes |
|---|---|---|
| **Present (kept)** | 12, 26, 0.424 s | 5, 16, 0.584 s |
| Continued | **20**, 24, 0.424 s | 7, 11, 0.561 s |
| The same, with a threshold 0.6 higher | 16, 24, 0.435 s | 3, 11, 0.576 s |
| Free to change only where the triggers exceed 0.05 to 0.1 m/s² | 16, 24, 0.425 s | 4, 12, 0.572 s |
| The same, with a threshold 0.3 higher | 12, 26, 0.430 s | 4, 13, 0.578 s |

A refit finds about a quarter of the lost quakes on chips, and costs false alerts or 6 ms everywhere else. With a quarter of the penalty, the false alerts of a validation set doubled. The counts are small,
and 600 seeds are 4% of the original training set. **Untried:** a feature for the sensor's noise, which a trigger's amplitude and quality imply, in a fit from scratch.

## In a coda

The earlier cases delivered every update at once, and all their second quakes were synthetic. A mesh that has warned delays updates by half their duration, and in a dense cell omits three
of the first five. `train-coda` now continues the fit on such batches, on pairs of real records, and on bursts early in the coda.

Each cell has the noises accepted and the second quakes late or refused, by the model alone, on seeds that were not fitted. The shift of the log odds was chosen on these seeds, so
[the results](details/detector.md#noise-in-a-coda) use others.

| Weights | Shift | `coda-noise`: 1,183, 406 | `early-bursts`: 717 | `wide-bursts`: 409, 92 | `real-pairs`: 69 |
|---|--:|---|--:|---|--:|
| Earlier | 0 | 13, 28 | 4 | 7, 31 | 22 |
| Earlier | −1.2 | 4, 43 | 0 | 1, 36 | 25 |
| New cases | −1.2 | 8, 19 | 3 | 4, 31 | 14 |
| With eight new features | −1.2 | 7, 19 | 3 | 7, 30 | 13 |
| New cases and later phases | −1.2 | 7, 18 | 3 | 4, 31 | 14 |
| The same | −1.6 | 5, 22 | 2 | 3, 35 | 17 |

The last two bracket the weights that were kept, at −1.4.

- **The features gained nothing,** and were removed. They described the trigger, which the picker measures without the coda: its frequency and the spread of that, amplitude, excess over the updates and quality,
  the reported level against the peak, and the shares of picks with a level and without an update. Their medians differ clearly between noise and quakes (23 against 17 Hz), but the other features already tell that.
- **Real second quakes taught the model to accept the later phases of one quake:** 38 instead of 30 of 240 had one confirmed, and two tests got a second ID. With those cases as weak negatives it is 5 or 6, on the fitted seeds.
- Limiting how far the coda weights may fall below the quiet ones, to 20 times the recency of the coda, found 4 more real quakes and accepted 15 more noises. Doubling the limit on their gain
  accepted 4 instead of 1 of 133 noises of the pick-level generator. Neither was adopted.

Tracing seed 86001134 also found that [associators dropped the updates of such picks](bugs/noise-in-a-coda.md#updates-that-never-arrived).
