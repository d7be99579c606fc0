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

## Why a power dip alerts

The decision model ignores a pick's amplitude until its first update, at 0.25 s. A dip's first glitches are judged before that, and 12 of them fitted a P wave in seed 9800144. The alarm does use those amplitudes:
their 0.6 m/s², times the forecast's factor, gave a level of 3.6 m/s² when 1 of the 21 first picks had an update. Elsewhere the measured level or the source alarms, so both attempts changed the decision.

They apply from 500 live sites on, outside codas and backlogs, to a candidate whose median trigger amplitude is 0.25 m/s² or more, until most updates show persistent shaking. That limit was set before the test seeds ran,
between the training quakes (at most 0.19) and most dips (from 0.3). The phase hints did not separate them.

| Option | Test quakes at 2,500 nodes whose alerts change | Delay of their first alert | Power dips |
|---|--:|--:|---|
| Refuse the candidate | 3 of 267 | 0 to 0.18 s | Forced alerts fall from 16 to 6, and those that alarm over half of the city from 12 to 4 |
| Require 4 more log odds | 3 of 300 | 0 to 0.02 s | Seed 9800144 falls from a margin of 0.6 to −3.4. Of the first seconds of 139 new dips, 8 instead of 18 reach −5, and 0 instead of 2 reach −2.5. |

The quakes are 60 each of `real`, `impulsive`, `inside`, `deep` and `outside`, for 3.5 s at the city's density. With the second option, some residents of one M4.1 were alarmed 0.85 s later. With tripled amplitudes, 3 of 30 impulsive quakes
were confirmed 0.02 to 0.06 s later. Nothing changed in 108 cases of 30 to 1,000 nodes, 6 of 38,000 nodes, or 24 recorded mesh seeds.

**The second was adopted.** The sharpest real P waves reach 0.4 m/s² at their triggers, so both change some real alerts. The whole city's runs preceded it.
Neither narrows the alarm of an alert that does occur, or affects weaker dips. Nor do they affect thunder: in two traced claps, the first picks had 0.03 to 0.04 m/s² and persisted, as a quake's do.
