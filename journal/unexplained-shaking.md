# Shaking that a quake cannot have caused, and nodes that it has destroyed

## Problems

- An M6.9 cut the power of 20 of 50 nodes, and an M4.9 46 s later warned nobody. A dead node's last record shows strong shaking for good, so the main shock never decayed, and
  absorbed the aftershock as a part of its rupture.
- An M3 under one town hid an M5 under the next, or became an M6.7. Its P wave was due there just then, so it claimed the other's picks. The rules compared times, hardly amplitudes.
- In a city, two simultaneous quakes shared one event, whose epicenter jumped between them.

No benchmark had these cases, so `damage`, `towns`, `foreshock` and `doublet` were added to `benchmarks.quakes.identity`.

## Result

Seeds from 9,700,000, which no tuning saw, with 10 to 100 nodes. Each cell is 07bd3b8, then the new code. The first three rows are from 0f5a5d3, and the others from 4abbccc.
The new code also has the picker and planner of the alarm from observed shaking. *Overstated* is over 1 above the larger true magnitude, from 2 s after the first version on.

| Family | Cases | Due quakes | No ID of its own | Late | Second ID | Overstated |
|---|--:|--:|---|---|---|---|
| `damage` | 120 | 196 | 17, 6 | 8, 3 | 0, 0 | 0, 0 |
| `towns` | 120 | 238 | 31, 1 | 29, 8 | 0, 0 | 31, 6 |
| `real` | 120 | 93 | 0, 0 | 1, 1 | 2, 2 | 39, 41 |
| `foreshock` | 50 | 84 | 5, 3 | 0, 0 | 0, 0 | 9, 5 |
| `doublet` | 50 | 82 | 4, 4 | 3, 3 | 0, 0 | 10, 6 |
| `sequence` | 50 | 79 | 2, 2 | 0, 0 | 0, 0 | 5, 5 |
| `inside` | 50 | 41 | 0, 0 | 0, 0 | 0, 0 | 2, 4 |
| `outside` | 50 | 28 | 0, 0 | 0, 0 | 0, 0 | 5, 4 |

The p90 of the epicenter error in `towns` fell from 25 to 4 km. These replays took about a fifth more CPU time, the alarm's included, on loaded cores.
`decision.evaluate --case-set coda-noise`, 40 seeds from 9,800,000, at 4abbccc: 2 of 291 noises alerted, before and after. Of 117 quakes, 22 were missed and 12 late, against 21 and 13.
The general cases, 40 seeds from 9,810,000, at 83f4329: 8 of 732 noises alerted, and of 207 quakes 2 were missed and 8 late, before and after.

## Destroyed nodes

Counts are from 100 tuning seeds of `damage`, which missed 11 aftershocks, against 7 without the damage.

| Change, cumulative | Missed with damage | Without |
|---|--:|--:|
| A record that lacks an update which a later site has sent no longer counts as sustained. The shares of sites with an S wave, or a repeated P wave, count only those that report. | 7 | 7 |
| Onsets under a fifth of their sites' earlier peaks show the decay themselves, and end the rupture (measured with the changes below) | 3 | 3 |

A timeout would have been simpler, but a backlog or a slow link would then look like a decay. Comparing sites needs no clock. The refutation and the decision's gates already
used live sites, or err toward the warning. The remaining misses that were traced had no confirmed wave, or came within 20 s of an M7.4.

## The limit of a peak

A limit from the estimated magnitude fails while a rupture grows: it would exclude the very picks that raise the estimate. The first sites' present records have no such lag.
Counts are from 100 tuning seeds of `towns`: at first 19 missed and 28 late.

| Change, cumulative | Result |
|---|---|
| Picks over 5 times the limit are released and left out of the fit, and a wave of such picks is not absorbed | 0 missed, 12 late. With 3 times: 1 and 12, and a second ID in `foreshock` |
| They no longer count as possible coda | 0 missed, 4 late |
| Only the first second of a pick is compared | A pick of the first quake had been released for the second one's shaking, which gave 3 second IDs in `pair`: now 0 |
| Not at sites that the wave reaches within 1 s of the first | Removed a second ID in `aftershock`; `foreshock` misses 5 instead of 4 |
| After 3 s, a pick joins the fit only when it is 1.2 s old | One update with the other town's picks had left M4.4 for good, since the committee ignores a lower estimate from fewer sites. 3 more are late |
| Not before the first records are 3 s long | A burst just ahead of a quake had made its P wave seem too strong (seed 1781). `foreshock` misses one more |

This extends the one rule that overrides an absorption, and adds none.

## A second onset in one record

Ending a record at a vertical onset in decaying shaking cut the overstated `doublet` cases from 15 to 12 and those of `sequence` from 14 to 7. But a rupture that pauses would keep the magnitude of
its first part, which is the worse error. The strongest part now gives the magnitude: 19 and 10 on those seeds, since a new part starts from the prior of M4.5 again.

## Two quakes in a city

`pairs --nodes 6000 --updates --delay 0 --distance 30`, 20 new seeds: 6 did not end with both epicenters and 3 had a third ID. None does now, and 18 second IDs are in time, against 16.
All 20 were before the limit of 3 s above and the planner's later changes; which of those costs the two was not traced.

| Change | Effect on the traced cases |
|---|---|
| One solution of 100 sites suffices to separate two, and a refinement must explain the event's onset | The epicenters stopped jumping, but quakes whose first solutions were both small still shared an ID |
| A report leaves its event once both have 100 sites | Alone it is harmful: a rough update merged the IDs, which split again, up to five times |
| The committee marks such a separation | All six traced cases ended with two IDs |

No second ID arose in 20 quakes with 10 to 30% of 12,000 nodes dead around the epicenter, 10 distant ones at 38,000, or 30 ruptures at 4,000 to 8,000.
**Open:** in a picks file of 38,000 nodes, the S waves between the two quakes gave a third ID in 4 of 6 seeds before the mark. It removed that in the two that were rerun.

## A burst as the onset

Two campaign seeds (1781, 92000006) gave a second ID to the P wave that followed a burst. A diffuse track's P wave may now be up to 2.5 s later than its onset, and a wave on which most of the known
picks lie is that quake's. Discounting only the picks that both tracks share did not repair the second seed. **The rate of this class was not measured.**

## What each rule gains

`benchmarks.quakes.separation_rules`, on the cases of the first table, and on 15 seeds from 9,900,000 each of `inside`, `sequence` and `real`. Those large networks have 0.3 to 30 nodes per km².
Each cell is missed, late and second IDs.

| Disabled rule | 490 simulated cases (748 due) | 120 real (93) | 45 with 1,200 to 1,500 nodes (59) |
|---|---|---|---|
| None | 16, 14, 0 | 0, 1, 2 | 2, 1, 1 |
| `needs_own_warning` | **48, 27**, 0 | The same | 3, 1, 1 |
| `_fits_phase` | 16, 14, **9** | 0, 1, 3 | 2, 0, 1 |
| `_may_continue_p_wave` | 15, 10, **7** | The same | The same |
| `_may_continue_rupture` | 14, 15, 1 | The same | The same |
| `_has_s_moveout` | The same | 0, 1, 4 | The same |
| `_may_be_coda` | The same | 0, 1, 3 | The same |
| Each of the other five | The same | The same | The same |

No single rule causes more than 2 of the 16 misses. The other five rules are for sideways or failing sensors, bursts ahead of a quake, regional S waves and several districts, which these cases
hardly have, or they overlap with others. So none was deleted.

**[A fitted score](separation-score.md) later replaced the rules, and this script.** The reason for not building it then: of the misses of `pair` and `sequence` that had a confirmed wave, most were absorbed by both `_may_continue_rupture` and `_fits_phase`, 2 to 7 s after
the first onset, where a rupture with a weak start looks the same. A score would have to gain there, and be trained on failovers and partitions too.
