# The picker

## Problem

One configuration must pick P within tens of milliseconds on sensors whose noise differs by a factor of 2,000, at
31 to 200 Hz. It must ignore electrical glitches, since a power dip gives them to many nodes at once, and it must
pick a second quake inside the first. ObsPy's `recursive_sta_lta` keeps no state between calls, so it cannot stream.

The sweeps below ran with patched constants in throwaway scripts. `benchmarks/picker.py` measures the final design.

## STA length and threshold

The 11 Pleasant Hill records at 100 Hz, five times each with added white noise. The delay is the median from the
onset in the clean record to the emitted pick. False picks are counted in the 1.8 device-hours of real OpenEEW noise
before the two quakes. The LTA is 10 s throughout.

| STA (s) | Threshold | Delay at 0.003 m/s² (all 55 picked) | Picked of 55, and delay, at 0.02 m/s² | False picks |
|---|---|---|---|---|
| 0.05 | 3 | 0.12 s | 55, 0.44 s | 8 |
| 0.05 | 4 | 0.13 s | 55, 0.44 s | 5 |
| 0.1 | 2.5 | 0.13 s | 55, 0.44 s | 8 |
| 0.1 | 3 | 0.13 s | 55, 0.44 s | 7 |
| **0.1** | **4** | 0.13 s | 54, 0.44 s | 3 |
| 0.1 | 6 | 0.19 s | 45, 0.44 s | 2 |
| 0.25 | 3 | 0.14 s | 53, 0.48 s | 7 |
| 0.25 | 4 | 0.20 s | 45, 0.49 s | 3 |
| 1 | 3 | 0.32 s | 31, 0.63 s | 1 |

Settings more sensitive than 0.1 s and 4 gain at most 10 ms and about double the false picks. The sensor matters far more:
a noisy one costs 0.3 s. The exposure is short, and all three false picks come from one device.

## Glitches against latency

After a crossing, the raw samples are fitted with steps and two spikes, and the remaining energy must exceed a
multiple of the background. The table shows the share of about 850 synthetic M4 picks confirmed within 50 ms, and the
picks from 1,500 spikes and 1,500 steps of 3 to 30 times the noise.

| Step must be sudden | Multiple | Within 50 ms | Spike picks | Step picks |
|---|---|---|---|---|
| no | 2.5 | 80.8% | 0 | 0 |
| yes | 2.5 | 85.5% | 0 | 0 |
| yes | 2.0 until 50 ms, then 2.5 | 92.2% | 0 | 0 |
| no | 1.5 until 50 ms | 96.6% | 5 | 0 |
| yes | 1.5 until 50 ms | 97.4% | 5 | 0 |
| yes | 1.25 until 50 ms | 98.5% | 26 | 7 |
| no | 1.75 at 50 ms only | 92.8% | 0 | 0 |
| yes | 1.75 at 50 ms only | 94.7% | 0 | 0 |
| yes | 1.6 at 50 ms only | 96.0% | 1 | 0 |

The first choice was 1.7 at 50 ms only, with a sudden step. No setting confirmed every pick in 50 ms: a marginal crossing
has no more energy than noise with a spike. Such a pick waits for evidence and keeps its onset time.

That left a p99 of 110 and 160 ms on seeds 8 and 8861. The test at 50 ms averaged the last 10 samples, so it omitted half of those
that had caused the crossing. It now averages all of them, which is steady enough to repeat at 90 ms. With 3,000 glitches of each kind:

| Multiples at 50 and 90 ms | p99 on both seeds | Within 50 ms | Spike, double spike and step picks |
|---|---|---|---|
| 1.65, 1.55 | 90 ms | 96-97% | 2, 9, 1 |
| 1.75, 1.65 | 90 ms | 94-96% | 0, 4, 1 |
| 1.85, 1.75 | 90 ms | 93-95% | 0, 1, 1 |

The picker uses 1.7 and 1.6.

What failed on the way:

- One step was too few. A 10-sample pulse, as when an axis jumps to its rail, was picked in 1,879 of 2,000 trials.
  Splitting at isolated jumps cut that to 182. The pulses that still pass are under 18 times the noise.
- Using those jumps *instead of* the least-squares step let 9 of 2,000 steps pass, against 0 before. Both are used.
- Always including the least-squares step picked 7,390 of 10,000 two-sample spikes: the step settled on the spike, and
  the median of that short segment fell halfway. Taking the better fit, with or without it, left 55.
- Crossings during the warm-up first skipped the glitch test. A sensor that spiked twice a second then kept its own
  retrigger threshold high and missed a quake.

## Re-arming

A second pick needs 4 times the largest STA between 3 s and 0.5 s ago. An on/off threshold was not built: it stays on
while a foreshock or truck is still strong, which is when the second pick is needed. The LTA is capped at the recent
STA peak, since by arithmetic a 10 s LTA needs 140 s to forget shaking of 1,000 times the noise.

With a constant factor of 4, the growing P wave at NP.1691 was picked again 1.25 s after its onset. Raising the factor
during the first 3 s removed that pick, and one of the two extra picks at an OpenEEW device in the M7.4. Picks of a
synthetic M4.2 at 1,000 nodes fell from 1,572 to 1,500, with the same P picks. Large quakes still retrigger, 0.6 times
per node at M7.

At first any vertical retrigger ended the amplitude updates of earlier picks, so that a foreshock would not inherit
the main shock's amplitude. That would also have frozen the magnitude of a growing rupture. Now updates end only if the
earlier shaking was decaying. A foreshock a few seconds before its main shock can be overestimated, which is the safer error.

## A second band for the coda

Two virtual seeds (28679, 43082) missed an M4.2-4.3 about 37 s after an M7: 0 of 30 and 5 of 400 nodes picked it. The three-axis
energy is the worst statistic for that. A coda is slow and horizontal, and a P wave fast and vertical, so the picker now also
follows the second difference of the vertical axis, during shaking only. Share of nodes that pick the second P (360 each):

| Main shock, interval | M5, 12 s | M5, 20 s | M6, 12 s | M6, 20 s | M7, 20 s | M7, 40 s |
|---|--:|--:|--:|--:|--:|--:|
| Three axes only | 31% | 68% | 1% | 40% | 0% | 1% |
| High band, 4 times its peak | 79% | 87% | 15% | 83% | 6% | 36% |
| The same with a third difference | 75% | 83% | 21% | 81% | 9% | 44% |
| 2.8 times its peak | 83% | 87% | 19% | 85% | 7% | 46% |
| **3 times, with growth extrapolated (below)** | 82% | 86% | 18% | 84% | 7% | 44% |

The third difference amplifies sensor noise, and its gain probably depends on the narrow spectra of the generator.

The Pleasant Hill records gave an unplanned check. The high band picked 8 of 11 stations about 37.8 s after their P, with the
moveout of the main shock: a small aftershock that the three-axis trigger misses everywhere. Picks on those records rose from 41
to 52, and on the OpenEEW records from 47 to 52.

A spike of two samples covers six samples of the high band, and passed a test of the median energy. The median must now also reach
15% of the mean. A rectangular pulse of 3 to 9 samples can still pass, during shaking only.

## Whitening instead of a fixed band

Seed 28679 still failed, and the guess was that its aftershock was physically hidden. It was not: without sensor noise, the fourth difference
of its P wave was over 10 times that of the coda at 13 of 30 nodes. The useful band differs by node, so fixed filters gained little. Share
of nodes whose statistic crosses its threshold within 1 s, offline (180 generated records a column; 88 sums of a Pleasant Hill
coda and that station's own P wave at a quarter of its RMS):

| Filter | M6, 12 s | M7, 12 s | M7, 20 s | M7, 40 s | Real |
|---|--:|--:|--:|--:|--:|
| Second difference | 14% | 2% | 2% | 46% | 15% |
| Fourth-order high-pass, 13 Hz | 27% | 12% | 7% | 58% | 26% |
| Sixth-order high-pass, 12 Hz | 31% | 23% | 18% | 58% | 24% |
| **Prediction error, order 12** | 54% | 54% | 46% | 74% | 57% |
| Order 16 | 61% | 61% | 52% | 78% | 58% |

The generator's carriers have 12 tones, so a high order would predict them unrealistically well. The real column shows the same gain at order 12.

| Problem | Change |
|---|---|
| Clicks in the real coda gave 2 or 3 more picks on 11 records | A median test and a threshold of 3 left some. A history of 5 s instead of 3.6 s removed them, and cost 6 points after an M5 at 12 s. |
| With the floor of the main trigger, only 3 stations picked the small real aftershock | The fit assumes white noise of 0.0001 m/s²: 8 stations. |
| The end of a rupture's growth was picked | The filter is disarmed while the shaking grows fast. |
| The second difference overstated the aftershock's peak by 0.78 log units, 12 s after an M7 | The peak is measured on the whitened signal: 0.12. |
| A spike rings for the length of the filter | Two impulses are fitted. Of 300 spikes, double spikes, pulses and steps each in a coda, the fixed band picked 1, 7, 66 and 1, and this picks none. |

The picker's CPU time during shaking rose about threefold, to 0.3 or 0.4 ms a second.

## Growth

An M6.5 keeps growing for longer than the 3 s in which the threshold was raised, and its retriggers formed a
[second event](event-identity.md). The threshold is now multiplied by the rise of the STA in the last 0.75 s, up to 2.5.

| Picks per node (480 each) | Between P and S: M6 | M6.5 | M7 | S of an M4 | P of an M6, 3 s after an M4 |
|---|--:|--:|--:|--:|--:|
| Before | 0.11 | 0.30 | 0.44 | 0.58 | 0.81 |
| Extrapolated from 1.5 s on, up to 3 | 0.06 | 0.16 | 0.22 | 0.56 | 0.80 |
| **Always, up to 2.5** | 0.02 | 0.08 | 0.13 | 0.56 | 0.77 |

## Is the generator as hard as real records?

Medians with 0.003 m/s² of sensor noise, for Pleasant Hill (110 noisy copies) and a synthetic M4.46 (599 nodes):

| | Real | Synthetic |
|---|---|---|
| Onset error, median and p90 | 0.07 s, 0.17 s | 0.07 s, 0.15 s |
| Peak at 1 s over the peak at the pick, at 0.25 s and at 0.5 s | 5.6, 2.8, 1.2 | 10.1, 3.5, 1.4 |
| Dominant frequency at 1 s | 14 Hz | 10 Hz |

The growth was fitted to these records, so that agreement is no independent test. Real P is higher in frequency than
the generator's and lies inside the band assumed for buses, so frequency must not be used to reject a pick.

## Block-size independence

Random mixes of waves, gaps and rails gave different output for different block sizes in 6 of 1,200 cases, at rates
such as 10 and 250 Hz. The gap limit fell exactly on a sample, where rounding decided. It now lies between two samples,
and all 1,200 agree.

## Sensor inputs

The SeedLink input was also run against EarthScope's ringserver 4.5.6, which was started late, killed and restarted.
All 8,000 samples of a Pleasant Hill record arrived intact. The Raspberry Shake input parsed all 110 s of rsudp's sample
datacast, with no pick. ObsPy's SeedLink client was not used, because it blocks and cannot be cancelled.
