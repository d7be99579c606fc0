# One fitted score instead of eleven rules of separation

## Problem

Whether a later wave is a new quake was a disjunction of 11 rules (414 lines), each added for a failing case. Any one of them could absorb a wave, so weak evidence for the same source
outvoted strong evidence against it. An [earlier ablation](unexplained-shaking.md) found five rules without effect, but its 655 cases had too few later waves to show that.

## Recording once

A replay per rule and threshold is too slow for a fit. `separation_extract` replays each case once, and lets the truth decide: a new quake gets its ID at once, after 1.2 s, or never.
Every review of every later wave is recorded with 79 measurements. Each case is seen by the whole network, by a part of it or after a failover, and half of them as a picks file too.
Only one case in four has a later wave of a known quake, so most of the CPU time went to single quakes.

## What each rule gained

The rules' verdicts were recorded beside the measurements, on 5,069 cases of the training split. Each cell is new quakes absorbed, and known waves released. *Dense* means over 300 live sites.

| Disabled rule | All: 4,847 new, 4,139 known | Real records: 325, 809 | Dense: 117, 172 |
|---|---|---|---|
| None | 882, 330 | 101, 97 | 30, 23 |
| `needs_own_warning` | 975, 314 | 107, 96 | 30, 22 |
| `is_horizontal_shaking` | 754, 1,128 | 101, 122 | 30, 24 |
| `_fits_phase` | 654, 923 | 71, 212 | 28, 49 |
| `_has_s_moveout` | 882, 423 | 101, 190 | 30, 23 |
| `_may_be_coda` | 827, 419 | 94, 116 | 26, 33 |
| `_is_inseparable` | 880, 344 | 101, 97 | 30, 23 |
| `_may_be_sensor_failure` | 863, 340 | 97, 97 | 30, 29 |
| `_may_continue_rupture` | 836, 340 | 89, 98 | 22, 26 |
| `_may_continue_p_wave` | 831, 337 | 99, 98 | 29, 23 |
| `_was_shaken_before_confirmation` | 848, 332 | 99, 97 | 30, 23 |
| `_fits_certified_s_wave` | 880, 330 | 100, 97 | 30, 23 |

The last four cost far more new quakes than they saved second IDs, or did nothing.

## The score

Four small networks, in the format of the decision model. A wave gets its ID at the first review in which no quake explains it, so the loss counts waves, not reviews.
Every fourth seed of 4,148 cases was held out: 983 new and 676 known waves. Cells are as above.

| Variant | Threshold 0 | 1 | 2 |
|---|---|---|---|
| The 11 rules | 147, 65 | | |
| Score, input noise of 0.15σ | 46, 33 | 57, 23 | 74, 19 |
| With noise of 0.35σ | 50, 26 | 70, 16 | 97, 9 |
| With the rules' verdicts as further inputs | 52, 38 | 60, 27 | 71, 21 |
| 24 and 8 units instead of 32 and 16, noise of 0.3σ | 54, 26 | 68, 16 | 93, 9 |

The rules add nothing to the measurements, and were deleted (e8de92d). The threshold is 1, because a second ID sounds twice, whereas a shared one still alarms by the shaking.
On its training seeds the score made a third of those errors, so more cases would help. Frequencies are left out: the generators' ratios of S to P are too regular.

Three conditions remain outside the score. Two follow from the protocol: the committee would join the solutions anyway, or the known event is cancelled. The third absorbs a wave within
a rupture that still shakes. It saved no second ID in the training cases and cost 6 of 5,639 new quakes. But the score released an exact repeat of the P wave 12 s into a certified M7, even after 200 more
long ruptures, and no training case is a real rupture with several large parts.

**Refits move marginal cases.** Of the tests' recorded cases, about four lie within 1 of the threshold, and each refit flipped one to three of them. More picks files of swarms and more aftershocks were
added for two of those. The weights were chosen among eight fits by those tests, which are therefore no independent evidence. None passed both `real` 7700047 and the fragments of seed 700067, so the
first remains an expected failure. A threshold of 3 at the first review repaired it, but cost 53 new quakes for 2 second IDs. Most cases were recorded before the coda weights were refitted, and 860 before the speed-ups below, so the script reproduces the weights only approximately.

## Result

Seeds from 9,500,000, which no fit or choice saw. The same picks, from the present picker, were replayed by 07bd3b8, by 35d4933 (the rules) and by 547b4a2, which also has new coda weights.
Each cell is quakes without an ID, late ones, and second IDs.

| Family | Cases | Due quakes | 07bd3b8 | The rules | The score |
|---|--:|--:|---|---|---|
| `real` | 150 | 115 | 0, 0, 7 | 0, 0, 7 | 0, 0, 1 |
| `real` as picks files | 80 | 61 | 0, 4, 5 | 0, 4, 5 | 0, 4, 2 |
| `inside`, `deep`, `outside` | 130 | 88 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| `regional` | 80 | 80 | 0, 0, 8 | 0, 0, 14 | 0, 0, 13 |
| `pair` | 60 | 77 | 29, 1, 0 | 26, 2, 0 | 21, 1, 0 |
| `sequence` | 60 | 84 | 5, 1, 0 | 4, 1, 0 | 2, 0, 0 |
| `real-pair` | 60 | 68 | 9, 3, 1 | 10, 4, 1 | 7, 2, 1 |
| `shallow` | 60 | 131 | 17, 6, 0 | 15, 6, 0 | 2, 4, 0 |
| `sideways-pair` | 100 | 200 | 12, 4, 0 | 11, 3, 2 | 2, 3, 1 |
| `damage` | 120 | 182 | 13, 3, 0 | 2, 0, 0 | 1, 1, 0 |
| `towns` | 50 | 99 | 9, 15, 0 | 1, 4, 0 | 0, 3, 0 |
| `doublet` | 80 | 124 | 6, 3, 0 | 6, 3, 0 | 3, 2, 0 |
| `swarm` | 15 | 95 | 3, 2, 0 | 3, 3, 0 | 0, 2, 0 |
| All | 1,045 | 1,404 | 103, 42, 21 | 78, 30, 29 | 38, 22, 18 |

The second IDs of `regional` are S waves 28 s or more after P. They come with the timing and single version of the alarm from shaking, which must sound again after an alert has expired.
Overstated `doublet` cases were 8, 9 and 6. On real picks the score did not gain (at 90507d0, the last 60% of the test halves): Ridgecrest's recall went from 113 to 110 of 123 and its splits from 1 to 2, and Italy's recall from 158 to 156 of 162.
Those picks were not used for training, and should be.

## Where the score failed outside its training cases

These were found by tests and recorded seeds after the rules were deleted. An ablation or a fit says nothing about a class that its cases lack.

| Failure | Repair |
|---|---|
| In the generator's picks files of 1,000 to 4,000 nodes, a main shock or an aftershock was absorbed | 698 such training cases, and 48 units in the first layer |
| A later part of an M6.9, estimated at M6.2 to M6.5, got an ID in the mesh | If the shaking is at its peak after 6 s, the rupture can last as long as at 1σ more. From 3 s on, that cost 53 of 6,782 new quakes, and two tests of swarms |
| After a partition, a P wave whose first sites were cut off got a second ID (seed 45604) | A condition outside the score |
| A burst just ahead of a quake, in a backlog, raised a false alert (seed 48405) | `_was_shaken_before_confirmation` is back, although the ablation found almost no gain |

The last two came after the table above. On its 1,045 cases they made one more ID late, and changed no other count (de281db). The rate of false alerts in a coda was not compared with that of the rules.

## Tried without gain

- **Bursts in a coda as training cases.** Even with the threshold lowered by 40, 12 cases of ten bursts gave 13 waves. The rules had absorbed some of those by accident, and the score releases more of them.
- **130 simultaneous pairs in a city.** Third IDs in picks files of 12,000 nodes went from 3 to 2 of 8 tuning seeds. The guess that overlapping codas cause them was [wrong](remaining-identity-errors.md).

## Two simultaneous quakes in a city

The second ID came late although both districts had located their quakes within 0.3 s. The committee's joint fit had put one source 86 km deep between them, from which neither could be proven separate.
Now a report stays out of that fit if it and the event each began before the other's P wave, within 1σ, and it leaves the event once one of the two has 100 sites. The traced case went from 1.75 to 0.83 s, and 9 new seeds took 0.2 to 0.7 s.
With 3σ, and one solution of 100 sites, nothing changed.

## Merges of rough solutions

A merge has only two solutions. On the training split, 283 pairs of distinct quakes and 712 duplicates from a side that missed the P wave matched by their onsets.

| Kept apart if the later P wave comes | Distinct quakes merged | Duplicates kept apart |
|---|--:|--:|
| 5 s after the first one's S wave, and is located to 4 km (before) | 278 | 0 |
| The same, to 12 km | 253 | 3 |
| The same, however rough | 101 | 93 |
| **5 s after the latest S wave that its own distance allows, too** | 246 | 2 |
| 2 s after that | 229 | 8 |

On new seeds (`merges`), merged quakes fell from 106 to 95 of 235, and the same 31 of 241 duplicates stayed apart. No threshold separates the two: a rough P wave and the S wave of a distant quake have the same solution. The polarization would, but a solution does not carry it. That needs a signed field.

## Three conditions beside the score

The score alone failed three cases that the rules had passed. Each got a condition in `separation.py`, so the goal of one score is not quite met.

| Case | Condition | Evidence |
|---|---|---|
| An M6.9 that destroyed 20 of 50 nodes got a second ID, with 2 of 3 seeds of the links | A rupture that is still at its peak after 6 s may outlast its estimate. | It absorbs 0.8% more second quakes. |
| Recorded seed 45604: after a partition, the same P wave got a second ID 34 km away | While a quake's first sites are not live, a wave that begins with its P wave belongs to it. | A unit test; no rate on new seeds |
| Recorded seed 48405: a burst just ahead of the P wave inherited its growth, and alerted | The former rule for an overtaken wave is back. | A unit test; no rate on new seeds |

False alerts in a coda were not compared before and after the score, and a small probe suggests that it releases bursts which the rules absorbed.

## Magnitudes of real records

The last magnitude is within 0.4 in 46% of 147 cases, and in 58% of 52 with a node within 10 km. Inverting the true peaks at the true hypocenter gives 43% and 40%, with a bias of 0.3 to 0.5.
The error is nearly constant for each event (from -0.75 to +1.0), and 129 of the cases have at most three records. The other 18 are within 0.4 in 67%. So the scatter of one site probably sets the limit, and no refit was tried. With 07bd3b8, the two figures were 38% and 40%.
The stated uncertainty covers 97%. That of the depth covers only 86%, mostly because deep quakes seem shallower. It also sets the time in which solutions match, and was left alone.

## CPU time

`tracking_cpu`: one district of 1,500 to 2,300 nodes, the first 3 s of six quakes, three alternating runs. An update is some hundred numpy calls on small arrays, so cheaper arithmetic gains little.

| | 3,000 nodes | At the city's density |
|---|---|---|
| 35d4933 | 64, 62, 65 ms | 62, 61, 59 ms |
| Single precision, cached orders and limits, and from 100 picks a fit only when they triple or after 1.5 s | 42, 42, 42 ms | 46, 45, 50 ms |

Halving it needs fewer updates of the magnitude. With five instead of seven (whose gain was not timed on idle cores) and real records at 1,000 nodes, 1.6% of the strongly shaken residents were alarmed late or never,
against 1.2% (30 cases). That was not kept. The rarer fits changed no figure of those cases. Of the remaining time, the magnitude takes 12 ms, locations 14 ms, claims 7 ms and records 4 ms.

## Real swarms

The two later fits (a029f08 and 1d97ca6) lowered the recall on real picks files from 505 to 480 of 522 in Italy, and to 395 of 469 at Ridgecrest. No training case was a real picks file. `separation_extract` now cuts
the first half of each recording into 48 windows, each also with three other gains and subsets of the stations, and labels the waves from the catalogs. The score absorbed 147 of their 943 new quakes.

A wave that matches no catalog phase may be a quake that the catalog lacks, so it has no label. That leaves only 4 known waves, and nothing in these cases opposes releasing every wave.
`separation_refine` therefore continues from the present weights, with a penalty on changed log odds around the generated cases. Every fourth window and seed was held out:

| Weight of the penalty | Real quakes absorbed, of 228 | Change of the log odds near the threshold in live cases, σ | Recall in those windows: Italy, of 81; Ridgecrest, of 57 | Splits |
|---|--:|--:|---|--:|
| Before | 46 | | 73; 46 | 0 |
| The first fit, e8de92d | | | 78; 47 | 0 |
| 0.05 | 2 | 0.71 | | |
| 0.3 | 3 | 0.31 | 79; 50 | 1 |
| 1.5 | 12 | 0.15 | 79; 50 | 0 |
| 6 | 23 | 0.07 | | |

The kept weight is 1. A fit from random weights was not tried: each earlier one flipped marginal cases. The kept weights used the real windows and 3,171 of the generated cases, from every family but `detached`, so the script gives equivalent weights and not the same bytes.

| `detection.real_data` | 07bd3b8 | Before | Now | Splits: before, now | Unmatched: before, now |
|---|--:|--:|--:|---|---|
| Italy, of 522 | 509 | 480 | 508 | 0, 1 | 101, 111 |
| Ridgecrest, of 469 | 423 | 395 | 429 | 2, 4 | 102, 129 |

**Half of those picks are now training data.** In Italy's other half, 37 instead of 27 of the 39 quakes that follow another by 5 to 30 s get an event. As picks files, 725 new generated cases had 84 instead of 85 of 983 quakes without an ID,
and 6 instead of 5 second IDs. Of the live ones in [the table of rates](bugs/detector-error-rates.md#the-rates-of-release-030), the new weights alone changed none of the four cases whose missed quakes differ.
