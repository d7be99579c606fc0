# Four errors of identity that the fitted score left

All runs are replays, and start from de281db. One error became much rarer. The other three resisted the attempts below.

## A third ID for two simultaneous quakes in a picks file

`pairs --nodes 12000 --distance 30 --delay 0` gave a third ID in 9 of 30 tuning seeds. The earlier guess was that two codas overlap. Labelling each pick by its true phase showed otherwise:
in the seven traced waves, over 80% of the picks were the P or the S wave of one known quake. Without polarization, each track takes picks of the other quake where their waves cross. The rest of a phase then seems to be a
second wave at sites that have already picked. Against the certified solutions alone, the same score absorbed six of the seven.

| Change | Result |
|---|---|
| Sum the odds of the known quakes, as the loss does, instead of taking the highest | No count changed on 2,858 held-out waves. Not kept |
| Refit with the delay after the expected S wave, and the number of known quakes | Held out: 3 of 30 known waves in a city released, as before. In all, 30 released and 78 absorbed, against 25 and 87. Not kept |
| **Also score a wave against the certified solution of each quake whose P wave crosses another's** | 6 of the 9 repaired |
| **The committee keeps a solution of 100 sites if the new one cannot have caused the event's onset** | One more. Both events had drifted to the middle and merged, and an S wave then got an ID |

On 24 new seeds (from 9,600,000), third IDs fell from 10 to 2, and pairs with an epicenter over 10 km off from 5 to 3. No second ID came later. In the two tuning seeds that remain,
a district's solution is itself wrong. One is an expected failure. The cost for a real third quake just after such a pair was not measured: it is judged as by a district that missed both.

## The S wave of a regional quake

All 13 second IDs of 80 `regional` cases come from the alarm by shaking. The S wave arrives 28 to 35 s after P, when the alarm has expired, and a new strong onset must sound again.

Tried: a horizontal pick within 42 s of its site's vertical one counts as no new onset, so that the shaking widens the first event.

| Cases | Present | With that change |
|---|--:|--:|
| 80 `regional`: second IDs | 13 | 0 |
| 50 `shallow`, 30 to 42 s apart, with the score forced to absorb: second quakes without a new warning | 10 | 19 |

The score seldom errs so: in 100 such `shallow` cases and 160 of `regional-pair`, no quake depended on the shaking for its ID. One of 60 ordinary `shallow` cases did, at 44 s, with 71% of such picks, where the
S waves had 50 to 92%. The change was not kept, because an error of identity would then cost a warning, which the alarm by shaking exists to prevent. Having both needs a signed way to sound one ID again at the same intensity.

## Two towns

Seed 413 of `strong_shaking.py --family two-towns` ends with two IDs for two quakes, each at its own epicenter. The checker reports a duplicate, since both cite picks of the second quake.
The first is an M3.4 that 19 sites of one town picked, and the decision model refused it as a common cause. Four seconds later, one wave was fitted through five of its P and S picks and the first P picks of an M5.8 in the other town.

Of 154 `towns` cases, none has such evidence, and in only 2 the first alert cites the second quake. With the first quake forced to be refused, 14 of the 43 pairs within 7 s have it.
Refusing a wave that has a pause of 1.5 s and explains under half of the picks left all 14. So the repair belongs to the refusal: the decision model needs training cases with a silent second town. The seed is an expected failure.

## Sensors that fail at once, in a picks file

Without updates, a failure is a pick like any other, and among five sites the threshold is low, since a quorum must alert. Each row has 20 replays of five nodes that begin to deliver uniform noise.
The last row has the alerted quakes of `inside` and `real` at 5 or 6 nodes, as picks files.

| Failure | Alerts | Left by refusing three picks within 20 ms and peaks over 5 times apart | Left by refusing a median peak over 1 m/s² | Alerts with updates |
|---|--:|--:|--:|--:|
| Three at 2 m/s², and a door | 17 | 0 | 0 | 0 |
| The same, over 0.2 s | 18 | 17 | 0 | 0 |
| Three at 0.2 m/s², and a door | 17 | 17 | 17 | 0 |
| Four at 2 m/s² | 20 | 20 | 0 | 0 |
| Four at 0.2 m/s² | 20 | 20 | 20 | 0 |
| True quakes | 102 | 102 | 102 | |

The first condition repairs only the tested case. The second would refuse the strongest quakes in any file whose peaks were measured after the trigger. Neither touches a failure with a quake's amplitude.
A threshold of -2 refuses all of the first row's kind (33 of 33), but also 54 of the 102 quakes, for a second after their present alert at least. None was kept: such a file lacks the information, which the updates have.
