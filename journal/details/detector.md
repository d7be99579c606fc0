# The detector and the tracker: rules and figures

The manual had these rules and figures until it was shortened for 0.3.0. They describe commit `b150ec3b` or, where stated, an earlier one, and are not kept current.

## The rule

Each district runs one detector on its own and the surrounding cells, about 1,500 to 2,500 nodes, or on the whole
network if that is smaller. The same rule serves 4 to 38,000 nodes:

1. Fit one wave to the recent picks **and to the silent live sites**.
2. Refuse it if it fails a gate.
3. Compute the odds that it is a quake, with one fitted model.
4. Alert if their natural log reaches the threshold.

| Gate | Reason |
|---|---|
| 4 nodes at 3 sites, within 15 km of each other, picked the wave | The quorum promise |
| If all picks fit in a circle of 1 km radius, most sites have shaken for half a second and reached 0.09 m/s², or 0.135 on a single street | Timing cannot tell a quake from a bus there |
| Over 10 nodes picked, if the wave reaches 14 in time for a timely alert, or if several nodes have just begun to repeat their picks | Stolen keys follow no fitted distribution |
| The wave is e¹² times as likely as background noise, and 15% of the sites near its epicenter pick | Weaker waves are not worth the CPU time |

The threshold is high while waiting costs little, and falls until the alert is due. It is interpolated linearly in time and in
the log of the live site count. A small network has no more evidence to wait for, whereas a city has many districts that could err.

| Time since the fourth node's pick | 3 live sites | 10 | 30 | 300 | 2,000 or more |
|---|--:|--:|--:|--:|--:|
| Up to 0.3 s | 2.5 | 2.5 | 2.5 | 3 | 3.5 |
| From 1 s | −4.5 | −3 | −2 | −1 | 3 |
| Up to 0.3 s, in a picks file | 0.3 | 0.3 | 0.3 | 0.3 | 1.8 |
| From 1 s, in a picks file | −10.2 | −5.7 | −4.2 | −1.2 | 1.3 |

Within a 1 km radius no deadline applies, and the threshold stops falling at 0.6 s. If the first picks lie in one neighborhood and a pause of
0.5 s follows, they may be a burst, and the time counts from the picks after the pause.

## The wave

The unit of evidence is the site: picks of one building within 0.85 s count once. Evidence is the natural log of a
likelihood ratio. A live site picks the wave with probability *p*, at the predicted arrival plus a logistic residual
with density *f* and distribution *F*. Against a false-trigger rate λ:

| Site | Evidence |
|---|---|
| Picked, with residual *r* | ln(1 − *p F*(*r*) + *p f*(*r*) / λ) |
| Silent until *r* after the predicted arrival | ln(1 − *p F*(*r*)) |
| Not live | 0 |

A coarse stack over P and S trial sources starts a maximum a posteriori fit of eight parameters: epicenter, depth,
origin time, velocity, the effect of elevation, the residual σ (0.025 to 0.4 s) and *p*. A slow crust, site delays or
a quake that few sensors feel therefore need no configuration. A station with a wrong position or clock is just a pick that
the wave does not explain.

λ is the sum of three rates:

- the site's own, learned over the last minute and the last hour, and at least 2.5 per hour;
- that of about 60 surrounding sites in the preceding 3 s, because thunder and traffic announce themselves;
- a decaying coda rate after an earlier quake, scaled by the unexplained picks behind its S wave.

If up to three bursts are earlier than the other picks, or grow less and have higher frequencies, the wave is first fitted without
them. The search lasts 1.5 s after the last pick, and resumes for up to 15 s whenever the shaking becomes strong. When silence blocks
a wave, the detector asks the mesh to check who is really live. Among up to 500 sites, a wave that was refused in a coda is tested again without
the silent sites that still shake more than its picks, since their pickers cannot trigger. Among over 150 sites, picks of a coda that were refused by a wide margin are
searched again only after 0.5 s, or once 30% of them have changed.

Among up to 50 live sites, the first S picks can arrive before the P picks suffice. In a network of that size, a refused wave is therefore fitted again without the horizontal picks that
follow it. Each site that picks a horizontal onset when the S wave of a vertical wave is due adds 1.5 to the log odds, for up to three sites.

A node that picks more often than ground motion explains is *muted*: it counts as not live until it has sent nothing for 30 s.
The limits count picks that no quake explains, and a P pick with its S pick as one: 3 in 2 s, 4 in 10 s or 6 in 35 s. In a picks file, which may hold a swarm at
sensitive stations, they are 5 in 2 s or 12 in 10 s.

If the detector raises an exception, the associator builds a new one from the current picks. If that fails too, the next one gets only later input.

## The model

The model is the mean of four neural networks, each with two hidden layers of 64 and 32 units. It maps 63 features to the odds of a quake against
background noise, local sources, a common cause and a slow front. The most probable of those is the reason given for a refusal.

| Features | A quake, unlike | Module in `seismology/classification/` |
|---|---|---|
| Evidence, σ, *p*, the prior of the source, coda rate, counts of picks and live sites, the share of horizontal onsets | chance coincidences, triggers most sites that it passes | `features` |
| Radius and width of the picks, how many lie outside the 1, 2 and 4 fullest neighborhoods, whether adjacent sites pick together | buses and construction, covers an area evenly | `extent` |
| Rank correlation of the picks with the predicted arrivals, and between adjacent sites | power faults and sirens, arrives in an order that depends on position | `timing` |
| How well a smooth surface explains the residuals, and nearby picks before and after the wave | thunder and sonic booms, crosses a neighborhood at once | `timing` |
| Amplitude at the trigger, growth since then, persistence and dominant frequency, by record length and without the highest and lowest site | impacts, buzzers and traffic, keeps growing and has low frequencies | `shaking` |

Where an earlier quake has shaken the sites of the picks, a second set of weights decides. It also knows how strong and how recent that shaking was,
because a pick in a coda inherits its amplitude. They were fitted to the delayed updates of a mesh that has warned, and to pairs of real records.

Nodes report their amplitudes 0.25, 0.5, 1, 2 and 3 s after the onset. A plain picks file has no such updates, so position and time decide alone.

The odds are fitted to the mix of the training cases, where about one in four is a quake, and calibrated on a case's highest value. They are not the
odds in your city, where noise is far more common. The cases, in `benchmarks/decision/`, cover:

| | Range |
|---|---|
| Networks | 4 to 38,000 nodes at 0.008 to 100 per km²; partition fragments; late batches; one wrong position or gain |
| Quakes | M1.8 to M7.8, to 60 km deep and 150 km outside, in uniform and layered crusts; during noise and in a coda. Real accelerograms, simulated ruptures and the generator |
| Noise | One to nine bursts, trains, thunder, sonic booms, power dips, returning power, sirens and coincidences. Real records of thunder, booms, blasts and traffic, and synthetic ones. **Their amplitudes and extents are assumptions.** |

Half of the real records, and the Italy and Ridgecrest picks, are never used for fitting.

### Fit it again

Do this after changing a feature, the picker or the cases. It needs `../shared/data` and about 14 core-hours, and rewrites `weights.json`:

```sh
benchmarks/decision/train /tmp/candidates 32   # output directory, worker count
```

Two further fits start from those weights. The first writes `coda_weights.json` in about 8 core-hours. The second searches for the bursts that are most like a quake, and
continues `weights.json` on them in about 2. The last value is the offset that `train` printed:

```sh
benchmarks/decision/train-coda /tmp/candidates 32 -4.5
benchmarks/decision/train-bursts /tmp/candidates 32 -4.5
```

To correct a false alert, add its source to `benchmarks/decision/noise.py` as a family with wide ranges, and fit again.

## Location and magnitude

A solution summarizes one posterior distribution of hypocenter and magnitude:

| Data | What they show | Model |
|---|---|---|
| P times and silent sites | The direction, and under the network the position | Straight rays, an uncertain velocity, and correlated site delays |
| S picks at three sites or more | The distance | The time from P to S |
| Peak accelerations | The magnitude, given the distance | Cua & Heaton (2007), with a rise time that grows with magnitude, and the depth term of Zhao et al. (2006) |
| The growth of the peaks from 0.25 to 1 s | Whether the rupture continues | The same rise |
| The decay of the shaking | The duration of the rupture, where the peaks saturate | A duration that grows with magnitude and distance |

Each uncertainty is a root mean square error. While the shaking still grows, the magnitude can be far higher than stated, but hardly lower. A picks file has no
amplitude updates, so its magnitudes are always stated as ± 0.9. The estimate omits amplitudes 8 times above or below the median, a site far from all
others, and the pick that the others contradict most. In a city, the committee combines the picks of the districts whose solutions agree with the event.

`accuracy FAMILY --nodes 10 150`:

| Family | Alerted | Magnitude bias: first, 3 s, last | Last error, p50/p90 | 2σ covers it: first, 3 s, last | Last epicenter error, p50/p90 (km) | 2σ covers the last epicenter, depth |
|---|--:|---|---|---|---|---|
| `real` | 147 of 150 | -0.94, -0.52, -0.06 | 0.45/0.91 | **86%**, 95%, 97% | 6.7/38 | 95%, **86%** |
| `inside` | 50 of 50 | -1.49, -0.53, -0.32 | 0.33/0.99 | **68%**, **80%**, 96% | 3.2/12 | 100%, 100% |
| `deep` | 30 of 30 | -2.19, -1.03, -0.70 | 0.70/1.75 | **50%**, **77%**, **63%** | 4.8/12 | 100%, **87%** |
| `outside` | 45 of 50 | -2.01, -1.31, -0.37 | 0.42/1.03 | **51%**, **62%**, 93% | 26/97 | 96%, **82%** |

With a node within 10 km of the epicenter, the last magnitude is within 0.4 in **58%** of 52 `real` cases. Most `real` events have one record, whose site
amplification then applies to every node: the true peaks at the true hypocenter give 40%.

## One ID per quake

Districts and the sides of a partition detect a quake separately, and their first hypocenters can be 40 km apart. So solutions are matched by their
*onset*: where and when the wave was first observed. Two solutions are one quake if the later onset can be the P or S wave of the earlier one, unless:

- a detector that has seen both waves has marked them as separate;
- one has 100 sites, and each began before the other's P wave arrived; or
- one is cancelled. It then matches only its own P wave, within 1.5 s.

After a partition heals, the earliest ID survives. It lists up to 8 others in `linked_event_ids`, and every other ID names it in `merged_into`.
A P wave is not merged if it comes over 5 s after the latest S wave that either solution allows.
Two solutions say little, though: if each side of a partition saw only one of two quakes 3 to 45 s apart, **95 of 235** such pairs are merged, and 31 of 241 duplicates
from a side that missed the P wave are not (`merges sequence real-pair shallow regional sideways-pair --seeds 60`).

| Single quakes: `identity FAMILY` | Nodes | Cases | With a second ID |
|---|---|--:|--:|
| `real` | 10 to 150 | 150 | 1 |
| `real`, as picks files without polarization | 10 to 150 | 80 | 2 |
| `inside`, `deep`, `outside` | 10 to 150 | 130 | 0 |
| `regional` | 6 to 24 | 80 | **13** |

Strong shaking that begins after an alert has expired must sound again, and so gets a new ID. That happens to the S wave of a `regional` quake, if it comes 28 s or more after the P wave.

## A second quake

A confirmed wave claims its P and S picks, except those that are too strong for it: once the records of its first sites are 3 s long, a pick is another
source's if its first second exceeds five times their median peak, attenuated over the further path. All other picks are still searched, and nodes
pick on a whitened signal during a coda.

A fitted score compares each further wave with each known quake, again at every update. The wave gets its own ID once its odds against all of them exceed e to 1.

| The score weighs | For example |
|---|---|
| The delay | Against the time from P to S, as picked, and as the distance allows |
| The moveout | An S wave crosses the sites 1.7 times as slowly as the first P wave, and a later part of the rupture as fast |
| The polarization | And its change at each site since the first wave, in which a sensor on its side cancels |
| The amplitudes | Against the earlier peaks of the same sites, and whether those had decayed |
| The picks | Their scatter, their share of the sites, and which sites picked both waves |

A cancelled event never absorbs a later vertical wave. Whatever the score, a wave shares the ID if:

1. the rupture still shakes, can last that long at its magnitude, and can have spread to the wave's source at 3 km/s;
2. it begins within 1.5 s of the quake's P wave, whose first three sites are no longer live, as after a partition;
3. its picks came before that P wave, and it was confirmed after it. Noise just ahead of a quake seems to grow; or
4. it begins within 2.5 s of an event whose first second of picks, ten or more, lies mostly within the reach of one bus. That event may be the bus.

A quake's records end where a separate one arrives. A wave that shares the ID can raise the magnitude, for some seconds by 2, since it resembles a rupture with a weak start.

`identity FAMILY --nodes 10 100` counts each quake whose P wave a quorum picked, the first one too. *Overstated* cases have a magnitude over 1 above the larger quake's.

| Family | Quakes | Cases | Counted | No ID of its own | Late | Overstated |
|---|---|--:|--:|--:|--:|--:|
| `pair` | Two ruptures, 3 s and 15 km apart | 60 | 77 | **21** | 1 | **15** |
| `sequence` | The same, 3 to 20 s apart | 60 | 84 | 2 | 0 | 6 |
| `real-pair` | Two real records, 3 to 30 s apart | 60 | 68 | **7** | 2 | **15** |
| `doublet` | About M3, and 2.5 to 8 s later a larger one at the same position | 80 | 124 | 3 | 2 | 6 |
| `towns` | About M3, and 2 to 20 s later a larger one under another town | 50 | 99 | 0 | 4 | 4 |
| `shallow` | Two or three, half of them with a horizontal P wave | 60 | 131 | 2 | 4 | |
| `sideways-pair` | Two, at sensors of which 40 to 90% are on their side | 100 | 200 | 2 | 3 | 8 |
| `damage` | M6 to M7.5, which destroys 30 to 70% of the nodes, and an aftershock | 120 | 182 | 1 | 1 | 1 |
| `swarm`, up to 60 nodes | Eight of M4 to M5, 4 to 20 s apart | 15 | 95 | 0 | 2 | 3 |

Where two P waves cross, each quake's track takes picks of the other, so a further wave is also scored against the certified solutions alone. In picks files of two simultaneous quakes
(`pairs --nodes 12000 --distance 30 --delay 0 --first-seed 9600000`), the second gets its ID within 1.6 s, **2 of 24** pairs get a third ID, and in **3** an epicenter ends over 10 km off.

## Evidence

An alert carries four to six signed picks. **The first four form the quorum.** The associator prefers late picks and low frequencies, since a false trigger
that was taken for the wave is usually early and has a high frequency. It also prefers picks that are over 5 km apart. In a sparse network, every quorum may need the
picks of a simultaneous burst, so up to two more picks corroborate it: those that are furthest from the others, and latest. If the picks resemble a burst just ahead of the wave, the
associator waits up to 0.9 s for further ones. `benchmarks.detection.evidence` measures how many cited picks are true.

## Versions

A new estimate becomes a version if it changes the magnitude by 0.15, the epicenter by 0.5 km or the depth by 3 km, or has a third of the horizontal uncertainty.
A shift, or a decrease of the magnitude, must be larger while the estimate is uncertain. Such versions are 1 to 2 s apart; one that widens the alarm comes sooner.

Associators refresh their estimate every 0.15 s at first, and every 4 s after 12 s. From 100 picks on, they locate it again only after 1.5 s, or when the picks have tripled.
Tracking takes about 45 ms of CPU time in a quake's first 3 s, in a district of 1,500 to 2,300 nodes (`tracking_cpu`).

## Automatic cancellation

From 2 to 12 s after it confirmed a wave, each associator tests whether the wave was no quake:

| Test | Refutes the wave if |
|---|---|
| It stopped | Its median peak is under 0.09 m/s², and under 35% as many sites picked as the weakest quake with these picks would trigger, with at least 20 missing. |
| It was an impulse | It claims M3.5 or more, but 80% of its nodes have been below 8% of their peak from the first test on, and no S wave has followed. |

A test must hold for 2 s without a break, during which the silent nodes are polled. A wave is never refuted if it
crossed 40 sites with a clear seismic moveout, if 15% of the sites went offline after it, if it was found in a backlog or over 2 s after its last pick,
or while its own amplitude updates are late. Noise that keeps triggering new sites, such as thunder, is seldom refuted, because a quake might be among those picks.

The committee cancels an event when every district that reported it has refuted it: by two associators or more, and with
none that disagrees. Each member checks this before it signs. An emergency epoch never cancels, and an event with linked
IDs is left to the operator. A refuted event cannot absorb a wave that starts over 2 s after it. `benchmarks.detection.cancellation` measures the rates.

## Quakes under the network

| `detection.latency`, M4 or more, site delays of 0.2 s | Quakes | First P to decision, p50/worst (s) |
|---|--:|---|
| 38,000 nodes citywide | 30 | 0.46/0.61 |
| 1,000 nodes citywide | 50 | 0.61/0.94 |

`detection.sensitivity`: 1,000 nodes detect all of 10 quakes from M2 under the network, from M3 at 20 km outside, from M3.5 at 50 km and from M4 at 100 km. A live network withholds those under M2.2.

## Any network, quake and noise

`decision.evaluate run FILE --first-seed 1500000 --seeds 300`, then `report FILE`, on the wide ranges of the training cases. It counts the quakes of M4 or more whose P picks form a
quorum and exceed one noise footprint. The noise is mostly of rare, hard kinds. *Chips* is `--case-set realistic --first-seed 1600000 --seeds 80`: sharp onsets, and in 65% of the networks the noise of an ADXL345.

| Picks | Live nodes | Quakes | Qualifying pick to decision, p50/p90 (s) | Late or missed | Missed | False alerts | Alarms |
|---|---|--:|---|--:|--:|---|--:|
| Live | under 12 | 128 | 0.27/0.59 | 6 | 3 | 10 of 1,100 | 10 |
| | 12 to 49 | 298 | 0.30/0.57 | 7 | 2 | 5 of 891 | 4 |
| | 50 to 299 | 464 | 0.39/0.61 | 3 | 0 | 1 of 1,134 | 1 |
| | 300 to 1,199 | 197 | 0.34/0.72 | 5 | 0 | 1 of 570 | 1 |
| | more | 124 | 0.40/0.78 | 4 | 1 | 0 of 449 | 0 |
| Chips | any | 243 | 0.4 to 0.5/0.9 to 1.8 | **24** | 4 | 5 of 1,360 | 5 |
| File | any | 152 | 0.4 to 0.6/0.7 to 0.9 | 12 | 7 | 25 of 1,105 | 1 |

Of 153 live cases with real accelerograms, **96% were in time; the target is 99%.** With chips, 54 of 62 were. **The alarm rule does not silence a false alert.**
Each unit of `evidence_margin` adds about 12 ms to the mean latency, and 20 ms under 50 nodes. `decision.curves` shows what it gains.

## False alerts

**Buses and construction.** `detection.splitting --first-seed 1800000` passes their waveforms through the picker, and follows the rare groups of bursts that come nearest to an alert. A *margin* of −5 means that the log odds came
within 5 of the threshold, and 0 is an alert. Each city has 48 layouts of its sources, each of which fires every 3 minutes for 2 hours. Rates are for a year, with the standard error of the cities.

| Nodes | Cities | Replays | Groups of bursts | Margin −11 | −8 | −5 | −3.7 | Alerts and alarms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 38,000 | 7 | 6,552 | 3,300,000 | 3,700 ± 1,800 | 97 ± 48 | 1.4 ± 1.3 | 0.02 ± 0.02 | None reached −2.4 |
| 1,000, with `--first-level -11` | 4 | 1,896 | 430,000 | 15,000 ± 7,000 | 1,000 ± 1,000 | 85 ± 85 | 0 | None reached −3.7 |

In the city, the rate falls about fourfold with each unit, and is near one a year at a margin of −5. **That puts its false alerts from bursts far below one a year,** though as an estimate and not a bound: the method is unbiased,
but from few cities it is more often low than high. At 1,000 nodes the target is **not shown:** extrapolating by a factor of 2 to 4 for each unit gives 0.1 to 3 a year. Plain sampling of one such city (`--steps 0 --population 25`) gave 28,000 at −11 and 140 at −8.

**Daily sources.** `detection.coincidences --nodes 30 --groups 1 --seeds 1100` gives each day one train, thunderclap, sonic boom, power dip, return of power and drill. Among 30 nodes citywide, they raise **4.3 ± 1.2 false alerts a year,**
of which 4.0 are alarms: 12 in 1,100 returns of power, and 1 in as many drills. Their rate is not measured for larger networks, beyond the table above. `detection.cancellation thunder --seeds 20` forced 9 alerts from thunder, and none was cancelled.

## Noise in a coda

`decision.evaluate run FILE --case-set batched-NAME`. The second source begins 2.5 to 26 s after a quake, among 6 to 100 nodes. The picker sees the sum of both waveforms, and the updates are as late as in a mesh that has warned.

| Case set | Seeds | Second events from noise | Second quakes | Late | Without their own detection |
|---|--:|---|--:|--:|--:|
| `coda-noise` | 130 | **5 of 913** | 389 | 6 | **70** |
| `real-pairs`: real records | 100 | | 76 | 4 | **37** |

## Small networks and fragments

| Benchmark | Case | Result |
|---|---|---|
| `decision.pilot --seeds 300` | 8 to 40 homes within 1 km, real records | Never alerted: 35 of 35 under intensity III, 13 of 66 at III, and none of 199 from IV. From V, **106 of 131 before the S wave.** |
| `detection.forgery --seeds 50` | Ten adjacent keys report a strong wave | Citywide, **49, 50 and 14** are confirmed at 20, 40 and 100 nodes. None is from 200 nodes, or in a district. |

## Late stations

`detection.late_stations --seeds 24`: every station is 1.5 to 8 s late, and 30 to 90% of them pick noise within 19 s, over 20 times their usual rate. All 24 quakes were detected in time, counted from the receipt of their
qualifying pick. **19 of 240 noise cases alerted.**

## Real data

`detection.real_data`, on plain picks files. Recall counts the catalog events whose P picks contain a quorum. Unmatched events may be real.

| | Recall | Splits | Unmatched | Median error |
|---|---|--:|--:|---|
| Ridgecrest | 395 of 469, and 13 of 15 from M4 | 2 | 102 | 1.3 km |
| Italy, 24 h | 480 of 522 | 0 | 101 | 0.7 km |
| Italy with PyOcto, 4 picks | 477 | 69 | 763 | 1.3 km |
| Italy with PyOcto, 8 picks | 431 | 17 | 144 | 1.1 km |

PyOcto is built for labelled picks and is given them all as P, so it takes S waves for events: this is not its performance on its own job.

The amplitudes of thunder, sonic booms, trains, glitches, appliances and buzzers are assumptions, not fits to records. `detection.calibration` compares the pick-level generator with the picker.
