# Telling one quake from two

## Problem

Dozens of districts detect one quake separately. Their first hypocenters can be 40 km and several seconds apart, and
some see only the S wave. A split warns everyone twice; a wrong merge can hide a main shock behind its foreshock.

## Choice

Solutions are matched by onset, which is measured, and not by hypocenter. When in doubt they merge, and the merged
event's magnitude rises. Counts are from tuning seeds.

| Attempt | Result | Change |
|---|---|---|
| S-minus-P limit from the distance plus 2 σ | In a 6 km network, the S wave split 8 of 48 outside quakes and 5 of 48 deep ones | Log-normal limit, and the next wave is S if S is missing: 0 of 40 each. It merges 4 of 40 main shocks 5 to 12 s after a foreshock there |
| Onset as the mean of the 16 earliest picks | The center of a ring of picks has the wrong time. Suspected in one split, not reproduced | Mean of 4 adjacent picks |
| Ignoring receipt times | 1,900 adjacent nodes with slow clocks started a second event in 2 of 8 | A wave that matches a known event only by receipt time is not reported: 0 of 8 |
| Absorbing everything from P to S, matching by onset alone | At 40 nodes, an M6.5 8 s after an M4 elsewhere got its own ID in 18 of 40; most others stayed at M4 | Well-located solutions are compared by position, and the gap between P and S is searched: 32 of 40. In the other 8 the magnitude rises to 5.7 or more |
| "A small uncertainty means a true epicenter" | Wrong. A patch of early sites imitated a shallow source, σ 0.9 km, 17 km from the true one: 2 splits in 30 at 38,000 nodes | The uncertainty includes such a false focus, and a wave that arrives with a known P or S is never separate: 0 of 20, including those two |

## Separating by picks instead of by position

The fault campaign still warned twice (seeds 40718, 40924). After a failover, an associator with part of the backlog
fitted one wave to the S picks near the source and the P picks far from it: 14 to 20 km off, with σ 1.2 km. The rule
"well-located solutions 14 km apart are two quakes" then split the event. The same rule was too weak for real pairs.
`benchmarks/detection/identity.py` reproduces the split at 0.6 core-seconds per quake, against 4 to 100 s per campaign seed.

A solution alone cannot show that it is such a mixture, but the picks can. So the position rule was removed, and a
detector that has seen both waves tests their picks and marks the second solution (`separation_ms`).

| Tuning seeds | By position | By picks |
|---|---|---|
| Quakes with a pair of fragments that do not match | 12 of 300 | 1 of 300 |
| Two quakes, 1,000 nodes citywide: no ID, or merged later | 13 of 50 | 1 of 50 |
| Two quakes, district layout | 12 of 30 | 2 of 30, 0.3 and 0.6 s apart |
| Main shock after a foreshock, district layout | 5 of 30 | 0 of 30 |

| Attempt | Result |
|---|---|
| Marks in a city of several districts | 3 of 16 pairs at 5,000 nodes got a third ID: the mark also separated a passing wave from its own event. Cities use no marks: 0 extra, 1 of 16 without an ID. |
| The other quake's whole onset in the mark | Not built. The largest certificate had 10 spare bytes. An interval takes 3. |
| Telling S from a second P by how site delays scale | Not built. Clock errors scale as a second P does, so every S wave could split. |
| Ignoring sites whose pick the first track claimed | The second quake's median delay fell from 1.5 s (30 seeds) to 1.05 s (50 seeds). |
| Replacing a false track only by one with 4 times the sites | Not enough: it took one band of the next quake, and 15 of 46 stayed 13 to 44 km off. A global search when the fit is poor: 0 of 46. |

On 500 further seeds, 5 failed. Two led to fixes: a track of the S wave separates nothing, and a solution that explains
the other's onset is never separated by precedence. Three were coda picks at a detector without any history. The
benchmark was then changed to give a late detector the alert, as the mesh does, except for each quake's first fragment.
It then failed on 0, 0 and 3 of 1,000 quakes, those three in such first fragments.

## Slow second quakes

Two quakes of the 38,000-node run took 7.1 and 8.3 s, each 40 s after another. The guess was the coda. It was wrong: replayed from
waveforms, the detector confirmed them after 0.77 and 0.81 s (0.65 and 0.69 s alone). The records of the run agree. Associators
proposed from 0.8 s on, no vote was requested in the 3 s that were traced, and both alerts came under a new ballot.

The coda did cost time, in three ways:

| Change | Gain by itself, tuning seeds |
|---|---|
| The [high band](picker.md) of the picker, since replaced by whitening | 12 s after an M5, 79% of nodes pick instead of 31% |
| The coda rate is measured from the unclaimed picks behind the S wave. It had been fixed at 0.08 Hz, decaying over 6 s, which suits the pick-level generator; a node's picker makes almost no such picks. | At 30 nodes, 1 of 109 decisions came over 1.15 s after the qualifying pick, against 6 and a miss |
| The stricter core share and thresholds apply only in a strong coda, and not for 60 s | Measured together with the previous one: at city density, the median delay over the same quake alone fell from 0.33 to 0.07 s (12 seeds) |

Picks that a quake claims also leave each site's one-minute trigger count. That alone raised the recall on the Ridgecrest picks from
383 to 403 of 469, and unmatched events from 46 to 62. Of 11 misses examined before that change, 10 stayed below the evidence floor,
because smaller quakes kept the stations' trigger rates high. Associating S picks too would add evidence, and was not built.

Where two quakes start within about 9 s, the first track claims every pick within 1.9 s of its S wave, and the second quake takes 3 to
4.5 s. Claiming one pick per phase and site was not built. It would save an estimated 0.7 s, and every S pick that leaks is a chance
of a split.

## Long ruptures

Of 420 quakes of M6.3 to M7.9 from waveforms, 3 got a second ID, and the first event then stayed 0.6 to 2.3 magnitudes too low. No
earlier benchmark counted IDs on large quakes from waveforms. The growing P wave triggered a third of the nodes again after 1 to 4 s.

| Attempt | Result |
|---|---|
| A wave within 2.5 rise times of the P or S of an earlier one is never separate | All three repaired, but of 40 pairs in a district 6 shared an ID instead of 4, and three citywide pairs became slow |
| The same, unless its front is sharp. The false waves had a pick probability of 1.3 per second of σ; true ones 4.5 or more. | Kept: 4 of 40 again |
| The picker [extrapolates growth](picker.md) | Kept. With both, 0 of 144 large quakes split. |

## Two fronts beside dead nodes

With the nearest fifth of 38,000 nodes dead but believed live (seed 200039), silence pushed two districts' epicenters to opposite rims
of the gap, 12 km from the truth with σ 3.3 km. They looked like two simultaneous quakes. That rule now needs both to be located to
1.5 km, so two real quakes within about 2 s are more likely to share an ID.

## Evidence

Noise just before the P wave became the signed evidence in about 1 campaign seed in 1,000. Of 2,800 generated quakes
with a burst nearby in time, these had under three true picks as evidence:

| Order of preference | Cases |
|---|---|
| By arrival, skipping the first third | 35 |
| Smallest residual | 14: the burst distorts the fit |
| Latest first | 10 |
| Latest first, 10 km apart if possible | 8, but more with one false pick (69 against 43) |
| Late, with a residual near +0.3 s | 5. In all five, the true picks formed no quorum. |

Weights for frequency and amplitude were then tuned on three campaign seeds, and five others still failed. `benchmarks/detection/evidence.py`
measured the rate instead. It showed that ranking was the wrong tool: in a sparse network, usually *every* quorum needs two picks of the
burst, while true picks exist over 15 km away. Alerts with under three true picks, although the detection had three (tuning seeds):

| Selection | Failures | Of alerts |
|---|--:|--:|
| Four picks, tuned weights | 123 | 8,331 |
| Four picks: latest, lowest frequency, or least crowded | 150, 143, 152 | 8,331 |
| Tuned weights, and two more picks within 15 km of all | 81 (98 without them) | 6,372 |
| Tuned weights, and the furthest one or two picks | 8, 5 | 8,331 |
| Latest first, and the furthest one or two picks | 13, 6 | 8,331 |
| The same two picks always; beyond 15 km only if two of the quorum are within 2.2 km; or within 5 km | 13, 28, 14 | 20,625 |
| The last of those, on a sample with more wide bursts | 36 | 25,511 |
| **Distance less 6 km/s times the pick's age** | 18 | 25,511 |

The weights were removed. In another 74 of the 25,511, the detection itself had under three true picks, which no selection can repair.
Two more picks cost a proposal 6 of its 40 observations, and each receiver two signature checks.

Two campaign seeds (21360, 87911) then had a burst of seven picks and the first two to four of the quake. The associator now waits
for a later quorum if picks resume after one that is already overdue. That holds back 19 of the 3,621 detections with false picks.
Letting the committee prefer the proposal with the latest quorum did not help: the alert had left before the second proposal.

On new seeds (from 600,000), 15 of 3,516 alerts had under three true picks, two of them none. Those were not traced.

## Remaining errors

Of 5 citywide pairs in 150 that shared an ID, one was a bug: the usual delay of its picks was taken for a wrong clock. In the other
four, the second quake began 2 to 4 s after the first, whose P wave was about to cross its epicenter and claimed its picks. They would need
a joint fit of both waves, which was not built.

`identity --first-seed 20000 --seeds 1000` had 5 quakes with a mismatch, also before the changes above. In four, the detector had neither the
first 2 to 8 s of picks nor the alert, and joined S picks far away with coda picks nearby. Refusing such waves would also refuse a quake
during a failover, so nothing was changed. In the fifth (20312), 11 coda picks lined up by chance at a detector with the whole history.

## Links

Groups stopped growing at 9 IDs, so a tenth stayed active. A limit of 20 failed the test that floods the committee with
forged IDs, which left a third active event. The limit now applies only until the event has long expired.
An update that the committee never saw could outrank the linking version (seed 5061), which now skips 100 revisions.
A forged certificate that arrived during the vote released the reserved ID, and the leader issued a second one; only a
trusted certificate releases it now.

## One test of moveout

Honest uncertainties widened every time window, and a foreshock in a city then hid its main shock. The rules had also grown by
case: an 8 s window for unresolved depths, a test for sharp fronts, and no marks in cities. Now one question is asked at every size: do the
second wave's picks lie on a line over the first wave's P times, with the slope of P or S and a possible delay?

Second quakes 3 s later and 15 km away, 1,000 nodes, picks files, 40 tuning seeds:

| Change, cumulative | Own ID | Within 1.5 s | Cases with a third ID |
|---|--:|--:|--:|
| Before | 38 | 11 | 0 |
| The line test, with a wide tolerance | 28 | 8 | 0 |
| The S window starts 0.5 s before the measured S line, not 2 s before the predicted one | 33 | 18 | 0 |
| A site whose pick the first quake claimed is not silent | 36 | 22 | 4 |
| The tolerance is the second wave's own scatter | 37 | 26 | 7 |
| A diffuse wave is not separated inside the window (60 seeds) | 49 | 44 | 2 |

So more second quakes are in time, but fewer get an ID at all. The late IDs were often mixtures of both quakes, and the same mixtures gave
the third IDs. The remaining misses that were traced start on the first quake's S line or are fitted together with it.

At 12,000 nodes, marks gave a third ID in 4 of 12 pairs. In three, a district had separated the second quake's S wave from the only quake that it tracked. A
mark now starts an event only if the detector has tested the wave against the one certified event that is passing. In the fourth, an uncertain
update of the second event undid its mark, and the committee merged the two. At 38,000 nodes, 7 of 12 pairs still got a third ID from the second quake's
S wave, since a district's track of a masked quake is poor. No mark now separates a wave from an event that followed another within 5 s: 0 of 12 new pairs.

Large ruptures triggered again 10 to 16 s after a weak start, when the magnitude was still 6. The possible delay now also grows with the time for
which the shaking has not decayed. That and a longer path for outside sources repaired 4 of 6 such cases. The other two pause and resume. Judging the decay at all sites delayed a quake
12 s after an M4 by 0.3 s, because the far sites were still shaking, so only the first third count.

The line test then split 3 of 400 quakes in `identity`. In two, a fragment that had lost the first picks fitted too flat a front, so its own S wave
was off the line. Waves that may share an epicenter are now compared by delay alone. In the third, 9 coda picks lined up. With both repairs, 1 of 600 new
quakes split, after a burst had been taken for a quake.

In a swarm, the previous coda masks half of a quake's P picks, and the next quake begins at other sites. Accepting a first quake located to 6 km instead of 3 km
raised the IDs in that class from 95 to 123 of 150, with no extra one. Excluding late picks from the fit, which was the first guess, gained nothing.

From waveforms, such a pair is rarely separated (5 of 30): in the median case, a fifth of the nodes pick the second P wave within the first one's shaking.
The polarization of a pick would tell P from S directly. The picker measures it, but a summary has no field for it.

## Swarms, and the rest of a P wave

The [operations campaign](operations-campaign.md) missed 5% of quakes 9 s apart on idle machines. A track could take over the next quake's picks, and
an associator that took over searched only the oldest quake of its backlog. The rule that replaced this uses each pick's polarization: only a vertical wave
that no known quake explains starts an event. Its first version gave recorded seeds 21360 and 1781 a second ID. The classes below were built from those and from
further runs, on seeds of the training split. The changes are cumulative.

**A burst from 3 s before to 0.3 s after the first P wave,** 7,281 cases in fragments of 12 to 400 nodes:

| | Second ID | Onset over 0.6 s early | Under three true picks cited | Late or missed |
|---|--:|--:|--:|--:|
| The first version | 10 | 27 | 12 | 47 |
| With both changes below, which were not measured separately | 1 | 9 | 8 | 47 |

- A track that joins a burst and the first P picks has a wrong location, and the rest of its own P wave then looked separate. A located first quake was
  enough to separate them. Now the second wave must also have the same sites, or precede the first.
- The burst made the candidate seem old, and so lowered its threshold. The age now counts from the picks after the pause.

Most of the 47 have the burst at the epicenter, where it hides the first P picks. That was left alone.

**A pilot of 22 to 32 nodes, six quakes 9 s apart, and a fault at the third,** in virtual time. Two in five runs have a partition.

| | Runs | Failed | Later quakes without a fault, p50/p99, s |
|---|--:|--:|---|
| The first version | 100 | 6 | 0.66/1.23 |
| A small network sheds no load after a warning | 100 | 5 | 0.49/0.92 |
| And the four changes below | 400 | 3 | 0.49/0.86 in the first 100 |

- A signed pick has no polarization, and often reaches an associator before the report. The buffer kept the first value, so half of the hints were lost in the mesh and none in replay.
- Four picks of a fragment were "too few" beside the 26 of the last quake. The comparison now counts live sites only.
- P and S of two unconfirmed quakes muted a node as chattering.
- The new quake's amplitudes raised the previous magnitude from 4.3 to 5.5 ± 1.1, whose rupture then explained the new wave. Using only the earlier magnitude raised
  the misses in `swarm` from 12 to 21, since an early estimate is uncertain. The lower of both is used.

Two of the three remaining runs have fragments of three or four nodes. In the third, three committee members and two associators restart together. Those
associators did not learn of the two emergency alerts for 7 s, and so could not mark the next quake as separate. It was missed.

**Large ruptures with a weak start** (`benchmarks.quakes.identity`, 10 to 150 nodes):

| How long a rupture can last | Second ID: `deep` (300) | `outside` (300) | `inside` (400) | Missed in `swarm` (399) |
|---|--:|--:|--:|--:|
| By its magnitude | 14 | 7 | 4 | 12 |
| Or twice as long as it has shaken without a decay | not run | 1 of those 7 | not run | 48 |
| The same, but only until its S wave (chosen) | 0 | 1 | 3 | 18 |

The missed quakes follow another of similar size within 6 s.

**A real M4.6 was cancelled** 10 s after its alert, as an impulse. Its shaking had simply ended, and no site had picked its S wave. The test for an impulse
now has to hold from its first check on. The benchmark had not counted cancellations, and now does.

In a geographic fragment, two parts of one P wave each fitted a local source to 2 km, and were marked as separate (seed 7101020). Refusing a wave if one certified event's P wave
explains both it and a reported wave repaired that seed, but hid second quakes 3 s after a first, and was removed. The seed passes with the rule on growing ruptures below. Of the nine recorded seeds that failed before these changes and the
[third fit](decision-refit.md), six pass. Seed 25939 newly fails: a burst coincides with the P wave, and the alert cites mostly the burst.

## Large ruptures under a city

Three of eight finite ruptures got a second ID in the run of the whole city. With hundreds of picks, a part of the fault 5 to 20 km from the hypocenter no longer fits its P times.
Replays of M6.2 or more on 6,000 nodes, inside and outside, showed the same:

| Change, cumulative | Second ID |
|---|--:|
| Before | 8 of 60 |
| A source within 3 km/s times the delay belongs to a rupture that has not decayed | 7 of those 60; 17 of 160 |
| Such a rupture can last until its S wave, whatever the length of its records | 9 of 160 |

The misses in `swarm` rose from 17 to 22 of 399. Eight of the remaining nine come 11 s or more after the onset, where the district's magnitude, 3.6 to 6.2, is well below
the certified one. Treating 6 s without a decay as a rupture of any length is untried, and might hide quakes in a swarm.

| Change, cumulative; other seeds | Training split | Test split |
|---|--:|--:|
| Before | 12 of 160 | 8 of 160 |
| While the shaking has not decayed, a certified estimate with more sites bounds the rupture | 5 | |
| It also bounds the coda, which begins at the rupture's end | 2 of those 12 | 4 |

Second quakes did not suffer: `sequence` on 4,000 to 8,000 nodes had the same 3 missed and 3 late of 120. The 22 misses of `swarm` all follow another quake within 7.2 s, and share its ID.

## Pairs in a city

On 6,000 nodes, 8 of 40 pairs got an extra ID. A district that tracked only the first quake marked the second one's P or S wave as separate. The mark is only an interval,
so it also covered the second quake's own event. Such a wave now takes the onset and mark of the certified event whose P wave it is, or else is tested against that event.
On 80 fresh seeds, extra IDs fell from 7 to 2, and second quakes without an ID rose from 2 to 3.

## A roster change during a quake

Two runs of the operations campaign each missed one quake, 6 s after a roster change that came 3 s into the previous quake. A first virtual class, with epicenters among the nodes, passed 256 of 256.
With epicenters up to 8 km further out, 2 of 760 missed. The new associators received both earlier quakes as a backlog, and refused the later one as the coda of the first. Its certified
estimate then stayed at M5.6 ± 0.8, which allows a rupture of 9 s, and so explained the next quake. A backlog that matches a certified event's P wave now resumes that track without a
second confirmation. Both seeds pass. On 16 fresh seeds of `tests/mesh/test_swarms.py`, which also requires the estimate to fall, at least five failed before and none does now.

A resumed track had no state from before the next quake, so its first one, which already held the new shaking, bounded its rupture. It now starts from the certified
estimate. A detector that starts during the second P wave was late or missed it in 6 of 80 pilots before, and in none after. In 22 of 432 such starts, the resumed track
still publishes over M5.5, or an uncertainty over 20 km, for an M4.
