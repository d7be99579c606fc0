# The false alerts of a whole city

## Problem

The target is under one false alert a year. [Buses and construction](hard-bursts.md) had an estimate for 38,000 nodes, but thunder, power faults and drills had a rate only for 30. **The target is not shown, and is probably missed.**

## Method

`detection.daily_sources` gives each case a new city of 38,000 nodes, the picker's output and the whole replay, with the shaking monitor. About half of the cases are the harder variants of `decision.noise`, and a fifth coincide with bursts.
The yearly counts and the amplitudes are assumptions, and a node's record ends after 4 s. The seeds begin at 9,800,000, and 181 claps and 14 dips at 9,810,000. The detector is that of 93dd6ba, which lacks the later alarm for small patches.
The runs were stopped by the clock, not by their results.

A whole thunderclap takes 20 core-seconds, so most were cut after 5 s, which takes 5. That flatters them: 21 of 36 whole claps had their highest margin later, by up to 6, though only two of those reached −5.

| Noise | Assumed a year | Cases (years) | Margin −7.5 | −5 | −2.5 | Alerts | Alerts a year, and 95% upper bound | Extrapolated from the margins |
|---|--:|---|--:|--:|--:|--:|---|--:|
| Power dips | 50 | 193 (3.9) | 76 | 30 | 12 | **1** | 0.26, under 1.2 | 1.2 |
| Thunder, first 5 s | 300, on 10 days | 1,257 (4.2) | 146 | 36 | 6 | 0 | 0, under 0.71 | 0.3 |
| Thunder, whole | The same | 36 (0.12) | 6 | 4 | 1 | 0 | 0, under 24 | |
| Returns of power | 12 | 43 (3.6) | 15 | 6 | 0 | 0 | 0, under 0.81 | 0.2 |
| Sirens of a drill | 12 | 43 (3.6) | 12 | 4 | 2 | 0 | 0, under 0.81 | 0.2 |
| Sonic booms | 12 | 43 (3.6) | 10 | 2 | 1 | 0 | 0, under 0.81 | 0.1 |
| Freight trains | 7,300 | 180 (0.02) | 1 | 0 | 0 | 0 | 0, under 120 | Too few |

Without trains and late thunder, that is one alert in at least 3.6 years: **0.3 a year, and under 1.3 with 95% confidence.** Continuing the fall of each family's counts by one more step gives **about 2 a year,** which is an extrapolation.
The rate of thunder is proportional to its days, so 50 days would make it the main cause.

## They sound, and widely

The one alert (seed 9800144) **alarmed the whole city,** as it does at f9b1b8d, and is an expected failure in `tests/seismology/test_open_faults.py`. To count more, 40 cases whose margin had exceeded −4 were replayed for 8 s with `--log-odds-gain 4`, at 6048268.

| Forced alerts | Alerts | Sounded | For over half of the city |
|---|--:|--:|--:|
| Power dips | 16 | 16 | 12 |
| Thunder | 20 | 15 | 6 |
| Sirens | 2 | 2 | 2 |

So the rate of alarms is nearly that of alerts. In two traced cases the first version alarmed nobody, and the next, within 0.1 s, 45% and 68%: the noise is the observed shaking that a wide alarm needs.
`pick_source` had not scaled the level of a pick with its amplitudes, so earlier counts of false alarms from the picker's noise are not comparable.

## Tried

The near misses are 10 to 90 picks within 3 km, mostly in their first 0.5 s and at 6 to 12 Hz. A higher prior for their classes was timed on 144 quakes from M4, in districts of the city's density:

| Log odds needed | Mean delay of the decision |
|---|--:|
| 2 more against slow fronts | 9 to 14 ms |
| 2 more against common causes too | 26 to 34 ms |
| 2 more against every class | 29 to 34 ms |

By the fall of the margins, 2 more would divide the rate by about 2 for power dips and 4 for thunder. It was not adopted: no alert had been observed when it was timed, and the gain was only extrapolated.
A continued fit on hard daily sources at the city's density, as for bursts, was not tried. It lowered their margins by 2.4 for under 5 ms, and is the better candidate.
