# The picker and the generator: steps and figures

The manual had these rules and figures until it was shortened for 0.3.0. They describe commit `b150ec3b` or, where stated, an earlier one, and are not kept current.

| Step | Method |
|---|---|
| Filter | A one-pole 1 Hz high-pass on each axis removes gravity and drift. |
| Detect | It triggers when the STA reaches 4 times the LTA. Both are recursive averages of the energy of all three axes, over 0.1 s (at least 8 samples) and 10 s. For ten STA lengths after its start, the STA must instead reach 40 to 6 times a slightly earlier LTA, of at least 0.15 s and five samples. Noise under 0.0005 m/s² counts as that much, and as 0.002 m/s² in the first 3 s. |
| Confirm | To refuse electrical glitches, it waits 30 ms after the trigger. The energy must then remain when steps and two spikes are removed. If it does not, the test repeats every 10 ms for 0.3 s. |
| Time | `arrival_time` is the most likely change of variance in the last second. |
| Describe | `peak_amplitude` is the largest value on any axis. `quality` is 0.3 at the threshold and 1 at 100 times the background energy. The dominant frequency is also reported. |
| Update | Amplitudes follow at 0.25, 0.5, 1, 2 and 3 s after the onset, and until 25 s when the peak has grown 1.5 times. Until shaking has decayed, its first pick also reports at 6, 12 and 24 s. Each update carries the shaking level, and a rise of that is reported at once. |
| Re-arm | After 1.25 s, a new pick needs 4 times the largest STA of the last 3 s (up to 10 times at first, and up to 2.5 times more while the shaking grows). The S wave often gives a second pick, but the *coda*, the fading shaking after it, does not. |
| Pick slow growth | Strong shaking that grows too slowly for a trigger is picked again, with quality 0. |
| Pick in a coda | This step finds a second quake during the coda of the first. From 3 s after a pick, an autoregressive model (0.12 s, refitted twice a second) whitens the vertical axis. Its 0.2 s STA also triggers, at 2.5 times its own largest value of the last 5 s. Such a pick reports the whitened amplitude until the shaking exceeds the coda. A sensor that stops following the ground does not trigger it, and a gap over 0.25 s suspends it for 3 s. |
| Gaps | NaN, impossible and exactly repeated samples are skipped. A gap or clock step of up to 0.25 s does not suspend picking. A longer one suspends it for 0.1 s, or for 1.25 s if it exceeds 1.25 s or occurs during shaking, and shaking that began inside it is not picked. |

## Tones and sirens

Calibration tones and sirens start at many nodes together, as a P wave does. The picker withholds their picks and updates.

| Cause | Rule | Cost in a real quake |
|---|---|---|
| A steady tone | An onset is withheld while all its samples fit one sinusoid of constant amplitude. Above 4 Hz, only the updates are. | Of 611 picks in real records, 23 came up to 0.08 s later, and none was lost. A synthetic onset of one decaying sinusoid is delayed until its decay shows: 0.4 s at 2 Hz, and up to 1 s at 0.5 Hz. |
| The node's siren, in a drill or test | Onsets in its first 3 s are withheld. | A P wave in those 3 s is reported only once the shaking exceeds 2 m/s². The node is no witness meanwhile. |
| The node's siren, always | While it shakes the sensor, outputs under 2 m/s² are withheld if the last 0.25 s have one frequency above 4 Hz. | A P wave in the siren's first 3 s is picked up to 0.25 s later, and so is one during a drill's vibration. |

A tone or siren under about ten times the sensor's noise cannot be told from ground motion, and is picked. So is a rattling siren during a real alert.
The figures are from `python -m benchmarks artifacts --seed 3 --records DIRECTORY`, with 127 accelerograms at three levels of sensor noise.

## On real records

`./run pytest tests/seismology/test_picker_records.py` checks that:

- On all 11 records of the 2019 Pleasant Hill M4.5, the first pick is P. It is within 60 ms of ObsPy's offline
  AIC onset and is emitted under 100 ms after its arrival time. At most one more pick follows.
- At least 7 of those records also pick a small aftershock in the coda, 38 s after the main shock.
- Every OpenEEW device within 120 km of two quakes in Mexico (M5.1 and M7.4) picks P first.
- The STA/LTA agrees with ObsPy's `recursive_sta_lta` to 0.01% once the start-up has decayed. The picker
  additionally lowers the LTA after strong shaking.

## On synthetic signals

From M4 upward, most nodes pick the P wave. The figures in this section come from `./run python -m benchmarks picker --seed 8`. Each row is 20 quakes at 100 nodes spread over the
generated city. The P wave grows gradually, so picks are late rather than early.

| Magnitude | Nodes that pick P | Nodes that pick S | Other picks per node in 60 s | P onset error, median and p90 |
|---|---|---|---|---|
| 3 | 39% | 47% | 0.04 | 0.10 s, 0.21 s |
| 4 | 84% | 57% | 0.04 | 0.12 s, 0.28 s |
| 5 | 98% | 36% | 0.08 | 0.10 s, 0.31 s |
| 6 | 99% | 8% | 0.15 | 0.08 s, 0.27 s |
| 7 | 99% | 6% | 0.26 | 0.09 s, 0.30 s |

Most nodes also pick a quake that begins while an earlier one is still shaking them.

| Second quake | Nodes that pick its P |
|---|---|
| M6, 3 s after an M4 | 71% |
| M6, 8 s after an M4 | 97% |
| M5, 30 s after an M6 | 95% |
| M4, 60 s after an M6 | 82% |

From threshold crossing to pick takes a median of 30 ms of signal. Of 1,664 M4 picks, 96% took at most 50 ms, and
the p99 was 90 ms.

Short glitches almost never cause a pick, but a longer pulse sometimes does.

| Glitch of 3 to 10,000 times the noise | Picks in 2,000 |
|---|---|
| Spike of one sample | 0 |
| Spike of two samples | 2 |
| Step | 2 |
| Rectangular pulse of 10 samples | 138 |

## Nodes

The generator places the nodes, and gives each of them a sensor, a type of ground and a clock error that the network does not know.

| Property | Model |
|---|---|
| Area | A square: 1,400 km² for `citywide`, or 27 nodes per km² for `district`. |
| Positions | 60% of sites lie in neighborhoods of uneven size; the rest are uniform. Hills reach up to 600 m. |
| Sites | 6% of nodes are in schools of 4 to 20 nodes, and 12% in homes with two. |
| Sensors | White noise of 0.0011 m/s² RMS (45% of nodes), 0.003 (40%), 0.014 (10%) or 0.02 (5%), with gravity, an offset on each axis, and clipping at 2 g. |
| Site delay, amplification | The ground delays the waves by a normal amount, whose standard deviation is `--site-delay`. It amplifies them by a log-normal factor, with a standard deviation of 0.2 in log10. A third of each variance is shared with nearby sites. |
| Clock | A constant offset with a standard deviation of 30 ms. |

## Noise

Most picks in a city come from these everyday sources. Every signal is a random band-limited carrier under an envelope that rises, holds and decays.

| Source | Nodes | Median peak | Frequency | Duration |
|---|---|---|---|---|
| Door | 1 | 0.08 m/s² | 14-35 Hz | Under 1 s |
| Truck | 1 | 0.025 m/s² | 6-16 Hz | 1-5 s, emergent |
| Washing machine | 1 | 0.03 m/s² | 10-23 Hz, narrow band | 20-90 s |
| Bus | 30 | 0.04 m/s² | 8-16 Hz | 2-6 s |
| Construction | 30 | 0.04 m/s² | 10-25 Hz | An impact every 1.2 s for 2-6 s |

These values are assumptions, not fits to records. On a noisy sensor the peak is raised until it triggers. Some homes
are noisier than others: the rate of disturbances is log-normal, with a mean of 2.5 an hour.

A bus or construction *burst* shakes the 30 nodes nearest to a fixed source, within 0.1 to 1.5 s, along a line or
outward. In a sparse city those nodes span kilometers, so the burst can move as fast as a seismic wave. There are
3 sources among 1,000 nodes and 20 among 38,000, and at least 2. Each fires at a random time in every 3 minutes,
or once in a shorter run, never in the first 8 s. With a probability of 25% a source fires together with another.

Under 300 nodes, a burst reaches only those of the 30 that lie within 1 km of its source. Otherwise one bus would
shake much of the city.

## Quakes

Unless a scenario fixes them, a quake lies anywhere under the network at a depth of 4 to 16 km, and has a magnitude of 4 to 7. Each step
in magnitude is ten times rarer (b = 1).

| Property | Model |
|---|---|
| Arrivals | Straight rays to each node's elevation, P at 6 km/s and S at 3.5 km/s, plus the site delay. |
| Peaks | Cua & Heaton (2007) on soil. Their scatter of 0.31 in log10 is divided among source, site, path and phase. |
| Growth | At M4.5 the amplitude rises for about 0.55 s, as in the Pleasant Hill records. The rise doubles with each magnitude unit, so the first samples say little about the final size. |
| Duration | The peak holds for 0.6 s at M4.5 and 11 s at M7. The decay lengthens with magnitude and distance, and a weaker, slower coda follows S. |
| Frequency | About 8 Hz for P and 4 Hz for S, lower for larger and more distant quakes. |

This model has no fault extent, radiation pattern, layered crust or building resonance, and its amplitudes do not depend on depth.
For harder tests, a scenario can use a growing rupture or real records instead.

## Measurements

These figures show that the noise triggers nodes as often as intended, and what the signals cost. They come from
`./run python -m benchmarks picker --seed 8`, with Python 3.11 on one core of a busy AMD EPYC server.
picker.md has the results for quakes.

Over one hour at 500 nodes, household noise gave a mean of 2.5 picks per node (median 2, p90 6, maximum 38). In
100 bursts, 2,981 of the 3,000 shaken nodes picked.

The table gives the CPU time for one second of signal, as the mean of 2,000 node-seconds. Runs differ by up to a factor of three with the load.

| Samples per block | Generator, quiet | Picker, quiet | Generator, quake | Picker, quake |
|---|---|---|---|---|
| 5 | 204 µs | 125 µs | 204 µs | 196 µs |
| 25 | 37 µs | 56 µs | 117 µs | 169 µs |
| 100 | 22 µs | 46 µs | 167 µs | 240 µs |
