# Open: the detector's remaining errors

- **Found by:** the benchmarks of [detection](../details/detector.md) and [events](../details/detector.md), which have the rates.
- **Symptom:** noise or ten stolen keys can alert a small network, a P wave that triggers few sensors is late, and thunder is seldom cancelled. A
  rupture that starts weakly alarms late, a moderate one can alarm too widely, and the last magnitude of a large one is low.
  Ten keys that each send a random pick every 2 s alerted 40 nodes in 3 of 16 runs.
- **Tried:** [three changes to the magnitude](late-and-needless-alarms.md), [cancelling thunder](thunder-is-not-cancelled.md), and the changes below. Earlier attempts are in [decision-refit](../decision-refit.md), [alarm-rule](../alarm-rule.md) and
  [magnitude](../magnitude.md).
- **Test:** `tests/seismology/test_open_faults.py`, as expected failures.

## Ten keys that send random picks

The forged records of the benchmark contradict themselves, so dropping such records looks like a repair. It is none, since a thief can choose the values.
Each cell counts false alerts in 64 runs at 40 nodes, with 0.5 picks a second for each key. Neither change was adopted.

| Change | The benchmark's values | Values of a quake |
|---|--:|--:|
| None | 10 | 37 |
| Drop a record whose recent or first amplitude exceeds its peak, or that lasts over 30 s | 1 | 37 |
| Wait beyond the deadline while any two nodes have repeated a pick | 1 | 25 |

The second lets [two noisy nodes suspend alerts](noisy-nodes-suspend-alerts.md) again. And ten keys can always send the first picks of a real quake once. In a sparse
network its alert is due before an eleventh node is reached, so no rule can refuse the one and keep the deadline for the other.

## The last magnitude

A linear correction of the last version was fitted to 617 cases of the training split, from the records' duration and frequency, the path length and the estimate
itself. Each cell has the RMS error and the share within 0.4 on the test split. Every variant worsens one family, so none was adopted.

| Correction | 189 `real` | 60 `inside` | 57 `outside` |
|---|---|---|---|
| None | 0.56, 41% | 0.55, 55% | 0.81, 52% |
| Duration, path and estimate | 0.58, 43% | 0.35, 76% | 0.55, 64% |
| With the frequency too | 0.65, 47% | 0.32, 76% | 0.48, 70% |
| Duration and path, with nine times the weight on real records | 0.53, 39% | 0.45, 66% | 0.80, 31% |
| The time until the decay, with that weight | 0.60, 49% | 0.51, 53% | 0.73, 54% |

## Two quakes in a city

Of 40 pairs 3 s and 15 km apart under 6,000 nodes, 27 second quakes were timely, 11 late and 2 missed. In 12 of those 13, the second wave was confirmed in time but taken
for a part of the first quake: at M5.5 ± 0.7, that rupture can last 4 to 9 s and reach the second source. Allowing one standard deviation between the epicenters instead of three made
30 timely and left both misses. It gave none of 440 single quakes a second ID, of which only 40 had over 300 nodes. It was not adopted, since it was tested neither on
new seeds nor with long ruptures under a whole city, for which that tolerance exists.

On new seeds from 9400000, it made 33 instead of 30 of 40 second quakes timely, and left 1 instead of 2 missed. But it gave a second ID to 1 of 120 ruptures of M6.2 or more under
3,000 nodes, against none. Such a rupture is far more common than two quakes within 3 s, whose second already raises the first one's alert. It was rejected.

## A takeover during a swarm

18 of 300 takeovers miss the second quake, with or without the changes for masked sites and moveouts. In 12 the first quake absorbs it as coda, and in 6 the model refuses its
decayed records. [Later repairs](s-picks-hide-a-weak-quake.md) left 1 instead of 4 of 304 other takeovers.

## The rates, measured again

The current figures are from 98bf646, and [the results](../details/detector.md) have their commands. The earlier ones are those that the documents gave, mostly from larger samples of other seeds.

| Error | Earlier | Now | Trade-off |
|---|---|---|---|
| Real P waves late or missed | 31 of 1,146 | 6 of 153 | [A refit](../realistic-refit.md) costs false alerts |
| False alerts a year, 1,000 nodes | 1.9 ± 1.8 | 9 ± 9, from one sample | The weights are the same. A higher threshold delays every alert |
| Live noise cases that alert | 101 of 32,278 | 17 of 4,144 | The same |
| Thunder cancelled | 1 of 19 | 0 of 8 | [Cancelling it cancelled real quakes](thunder-is-not-cancelled.md) |
| Noise in a coda, with the earlier weights on the same seeds | 12 of 913; two bursts 2 of 565 | 5; 1 | Second quakes late or missed fell too: 91 to 79 of 389, and with real records 46 to 41 of 76 |
| A burst supplies the evidence | 32 of 9,170 | 11 of 4,614 | [2 ms of mean latency](burst-ahead-of-a-quake.md#a-burst-among-the-picks) |
| A network within 1 km misses a quake | One M4.0 | 48 of 101 under intensity IV, none of 199 above | Such shaking is that of a bus, and would not sound |
| Late stations delay a quake | Unmeasured | 3 of 24 | [Ignoring them doubles the false alerts](silent-witness-cannot-pick.md) |
| Random picks of ten keys | 10 of 64 | 11 of 64 | See above. The variant with a quake's values was not run again |

Ridgecrest's picks (earlier 423 of 469) were not replayed again. Italy's recall fell from 509 to 505 of 522.

## Against release 07bd3b8

Each version generated the cases with its own picker, from the same seeds: `decision.evaluate` with 300 `general` seeds from 1500000, and 130 of `coda-noise` from 1700000. Now is d4fbe57.

| | 07bd3b8 | Now |
|---|--:|--:|
| Live noise cases that alert, of 4,144 | 17 | 17 |
| Picks files, of 1,105 | 26 | 25 |
| Bursts in a coda that become a second event, of 218 | 1 | 0 |
| Any noise in a coda, of about 930 | 7 | 5 |
| First quakes late or missed, of 1,211 | 25 | 25 |
| Second quakes late or missed, of 389 | 111 | 78 |

So false alerts have not increased, although counts this small would not show a rise by half. With the updates of a warned mesh, 5 of 913 noises in a coda alert, as at 98bf646.

**Recall on real picks files has fallen:** Italy from 509 at the release and 505 at 98bf646 to 480 of 522, and Ridgecrest from 423 to 395 of 469. The cause is the two later fits of the score of separation (a029f08 and 1d97ca6), which now absorbs more small quakes of a swarm: with the
separation weights of 98bf646 Italy has 504 and one split, and with the earlier decision weights 479. Those fits removed further IDs in generated files, so they were not reverted. A fit with [real swarms](../separation-score.md#real-swarms) has since repaired it.

The two rates for swarms were measured on ordinary cases of the generators in `test_partition_sides.py` and `test_backlog.py`, from seed 1700000. Sides of 8 to 13 nodes warned in time of all 299 quakes that were due. Of 200 takeovers
from 3 s before to 8 s after the second quake, 1 missed it. The selection of hard cases behind the earlier 8 of 960 was not repeated.

## The rates of release 0.3.0

Measured at 6048268 with seeds from 9,900,000. Rows with an asterisk are from 93dd6ba, with seeds from 9,700,000 or real picks. Deadlines now count from the qualifying pick's arrival, which is stricter, so late counts are not comparable with the earlier ones.
The recall on real picks files is [repaired](../separation-score.md#real-swarms).

| Error | Earlier | Now | Trade-off |
|---|---|---|---|
| A second quake has no ID: 3 s after the first; all families* | 21 of 77; 38 of 1,404 | 20 of 87; 50 of 1,544, and 26 late | [A lower threshold gives second IDs](../separation-score.md#the-score) |
| The same after damage* | 1 of 182 | 8 of 196 (7 before the last two changes) | A rupture must keep one ID |
| A second quake in a coda is not detected: generated; real | 70 of 389; 37 of 76 | 45 of 398; 29 of 74 | Noise in a coda |
| Real P waves late or missed | 6 of 153 | 3 of 88 | [A refit](../realistic-refit.md) costs false alerts |
| With noisy chips | 24 of 243 | 10 of 226 | The same |
| Sideways sensors: a quake has no ID, or a late one* | 2, 3 of 200 | 1, 7 of 200 | Second IDs for S waves |
| Live noise cases that alert | 17 of 4,144 | 12 of 2,752, of which 5 sound | A higher threshold delays every alert |
| False alerts a year, 30 nodes, with each daily source daily | 4.3 ± 1.2 | 8.0 ± 3.9: returns of power 4.3 ± 1.2, and one pair of bursts | The same |
| False alerts a year, 38,000 nodes, without bursts | Unmeasured | [0.3 observed, about 2 extrapolated](../city-false-alerts.md) | About 30 ms for a half to a quarter of them |
| Thunder cancelled | 0 of 8 | 0 of 8 | [Cancelling it cancelled real quakes](thunder-is-not-cancelled.md) |
| Noise in a coda warns again | 5 of 913 | 7 of 917 | Second quakes in a coda |
| A second ID: real; regional* | 1 of 150; 13 of 80 | 3 of 150; 14 of 80 | Shaking after an expired alert must sound again |
| Two simultaneous quakes in a city's picks file get a third ID | 2 of 24 | 4 of 24, with the earlier weights too | |
| Alerts near a burst with under three true picks | 11 of 4,614 | 20 of 9,747 | [2 ms of mean latency](burst-ahead-of-a-quake.md#a-burst-among-the-picks) |
| A network within 1 km misses a quake: under intensity IV; from IV | 48 of 101; 0 of 199 | 55 of 87; 1 of 213 | Such shaking is that of a bus |
| Late stations: quakes late; noise that alerts | 0 of 24; 19 of 240 | 0 of 24; 10 of 240 | [Ignoring them doubles the false alerts](silent-witness-cannot-pick.md) |
| Ten keys forge a wave among 20, 40, 100 and 200 nodes, of 50 | 49, 50, 14, 0 | 50, 50, 12, 0 | The deadline of a sparse network |
| Healing merges two quakes; keeps a duplicate apart | 95 of 235; 31 of 241 | 113 of 244; 30 of 231 | Each costs the other |
| Real magnitudes within 0.4: all; with a node within 10 km* | 46%; 58% | 86 of 145; 28 of 41 | [More are too high](../magnitude.md#the-coda-lowered-the-last-magnitude) |
| Close pairs of small quakes over 1 too high* | 6 of 80 | 10 of 80 | A weak start of one rupture looks the same |
| 2σ covers real epicenters; depths* | 95%; 86% | 94%; 79% of 145 | The depth's uncertainty also sets which solutions match |
| The review misses a swarm's quakes: without updates; with them | 29%; 6% | 66 and 7 of 240 | |
| Station checks after five quakes miss: 8 km off; tenfold gains | 20 of 36; 15 of 84 | 24 of 51; 20 of 106 | They flag 0 of 2,394 sound generated stations then |

**Not measured again:** takeovers, the sides of partitions, random picks of ten keys, a noisy backlog in the review, go-live's deep quakes, and the splitting of bursts, whose decision weights have not changed.
Late and needless alarms are in the journal of the alarm.

## A floor on the threshold for appliances

At 30 nodes, 47 of 1,600 returns of power from `detection.daily_sources` were confirmed, most as a diffuse wave of high frequency just above the late threshold of −2. A floor of 1 for waves with over 0.25 s of scatter and a median over 11 Hz
covered 28 of those 47 decisions, and 4 of 305 decisions on quakes. On 600 new seeds it lowered the false alerts only from 19 to 14, because the same noise passes a moment later. It made 2 more of 187 real quakes late, and was not adopted.
A limit on weak amplitudes instead of the scatter covered 53 of 130 real quakes. A flag for a recent boot was not tried: the generated nodes run throughout, so nothing could measure it.
