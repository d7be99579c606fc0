# A burst just ahead of a quake passes as that quake, or supplies its evidence (partly open)

- **Found by:** the random fault campaign.
- **Symptom:** in seeds 20956 and 25939 the alert followed the true P wave by about 0.6 s, but cited only two of its picks beside those of bursts. In
  87911, a bus that shakes 30 nodes over 12 km is confirmed in a fragment, 0.3 s after the P wave has reached the network.
- **Causes:** in 20956, a burst within one footprint and the first two true picks made a quorum, which was cited at once. In 25939 the detection had
  three true picks, but one was over 15 km from the quorum, and so was left out. In 87911 the model accepts the bus with one or two true picks, once the
  threshold has fallen with the age of the bus.
- **Fix:** if all picks but the last two can be one burst, the associator waits for a further pick, until the first quorum is 0.9 s old. That leaves
  0.6 s for the committee. A distant pick corroborates if no nearer one is left, and [low frequencies are preferred](burst-during-the-wave-supplies-evidence.md).
- **Cost:** 2 ms of mean latency without a burst. A reviewing tester (a model) measured a cut-off group of four nodes, for which no further pick
  comes: its alerts took 0.63 to 1.18 s instead of 0.56 to 0.81 s.
- **Test:** `tests/seismology/test_evidence.py`, and both seeds in `tests/mesh/regression_seeds.txt`. 87911 is an expected failure in
  `tests/mesh/test_failing_seeds.py`.

The class is that of `benchmarks.detection.evidence`, with one or two bursts from 2 s before to 0.3 s after the P wave. Each rule ran on the same recorded
detections: 24,783 with a burst, and 10,276 without, 3,778 of them from real records and ruptures.

| Rule | Under three true picks | Under three in the quorum | Late or missed, with and without a burst |
|---|--:|--:|---|
| Before | 177 | 594 | 63, 9 |
| **Kept** | 116 | 453 | 63, 9 |
| Wait if just one of the two picks is beyond the footprint | 115 | 452 | 64, 9 |
| And after a pause that is long for the rate of the earlier picks, as in 87911 | 115 | 452 | 67, 9 |
| The same, whatever the age of the quorum | 115 | 451 | 68, 12 |

Half of the cases with a burst were drawn after a first version of the rule was fixed: there it gave 60 instead of 93, with one more quake late, which the kept rule repairs.
On the unseen seeds of the benchmark itself, whose bursts begin 0.5 to 2.5 s ahead, **the gain is small: 32 instead of 34 of 9,170.**

Two further attempts at 87911 changed the decision, on the 2,328 of 12,436 cases with a burst that have a pause. Before them, 34 cited under three true picks
and 33 were late.

- Restarting the threshold's age after a pause of 0.4, 0.3 or 0.2 s instead of 0.5 s gave 34, 33 and 32, with 35, 36 and 38 late.
- Refusing one neighborhood, a pause and under three further picks left 36 late, gained nothing in five variants, and did not repair the seed.

Earlier, the fit was continued with about 8,000 such cases from summed waveforms. On 3,265 others, alerts on under three true picks went from 11 to
10. With a weaker penalty on changed outputs they went to 7, but the live false alerts rose from 27 to 38 of 10,990.
[A higher threshold](../decision-refit.md#fitting-the-thresholds) costs about one late alert for each false one that it avoids.

## A burst among the picks

A class with only the dangerous cases has bursts of at least three nodes, 0.5 to 2.2 s ahead of the P wave at their position, in networks of 80 to 400 nodes and their fragments. In four of the first five failures, the wave had reached
another site *before* the burst began, so the burst was not "all picks but the last two". The wait now applies in any order. It also applies if the burst's frequency is above the typical 12 Hz, since that of two
fresh triggers is noisy or unknown, as in seed 3084000052, which now passes.

| Seeds | Alerts | Under three true picks: before, after | Late: before, after | Mean latency |
|---|--:|---|---|--:|
| Used for the change | 2,516 | 5, 1 | 0, 0 | +2.5 ms |
| New | 4,785 | 10, 8 | 2, 2 | +2.0 ms |

**The gain on new seeds is small.** Ignoring the frequency altogether gained nothing more, and cost another 2.6 ms. Of the eight, three are bursts of 30 nodes as in 87911, and three have a single true pick. A
[continued fit](../realistic-refit.md) did not reduce such alerts either (23 and 25 among the `general` test cases).

The picks of such a burst also inherit the quake's growth. In seed 48405 they reached an associator in a backlog, and passed as a second quake, so the tracker again absorbs a wave that a known P wave overtook before its
confirmation. Ending only the review of those sites' shaking did not repair it. The rate of this variant was not measured.

## A bus that spans kilometers

In 87911, the first confirmed waves have 8 to 26 picks of one bus and at most one of the quake, and none has inherited its growth. They pass by up to 2.6 in log odds, in several of the many views that a changing
partition gives the associators. So the seed is a rare bus, and the quake only makes that matter twice. Seed 85332, which once seemed to lose its proposals, [is the same fault](s-picks-hide-a-weak-quake.md#a-regression-in-a-fragment).

The class is a bus of 30 nodes among 400, 0.5 to 2.2 s ahead of the P wave, in the network and its fragments. Each row uses the same 1,312 cases and the model alone.

| Weights | First alert on under three true picks | Within 4 of that in log odds | Late, of 1,306 | Mean latency |
|---|--:|--:|--:|--:|
| Earlier | 5 | 17 | 2 | 0.464 s |
| [Fitted to hard bursts](../hard-bursts.md), with no regard for latency | 4 | 9 | 6 | 0.517 s |
| **Fitted to hard bursts at equal latency (kept)** | 3 | 14 | 3 | 0.469 s |

With a fit that lowered hard bursts by 4, the seed's false alerts came 0.2 s later, and remained. **It is still open.** The model would need evidence that a bus cannot give, such as its polarization in real records.

## The bus becomes the event, and the quake a second one

In seeds 1781 and 29609, such a bus was confirmed together with a few true picks, so the event had the onset and position of the bus. The P wave, 2.4 and 1.3 s later, then fitted none of its phases, and the score of separation gave it a
second ID. An earlier rule had covered this, and the score's training cases have no such event. Any change in timing hides or shows these seeds, so the class forces it: the threshold is 9 lower until the first confirmation.

A wave now shares the ID of an event that began under 2.5 s earlier, if 60% of the picks of that event's first second, and at least ten in all, lie within the reach of one burst.

| Condition | Second IDs in 160 such cases | The two seeds, on the commit where they failed |
|---|--:|---|
| None | 6 | Both fail |
| Half of all the event's picks lie in one neighborhood | 3 | Not run |
| 60% of those of its first 1.5 s | 0 | 29609 fails, since true picks follow its bus within 0.9 s |
| **60% of those of its first second (kept)** | 0 | Both pass |

The conditions were chosen on these cases. With the travel time between the onsets added to the 2.5 s, the rule absorbed the second quake in 2 of 25 `pair` cases at 80 to 300 nodes. Without it, it applies to none of those, nor to 25 `doublet` and 25
`foreshock` cases. A real second quake within 2.5 s of a weak, local first one shares its ID. The test is `tests/seismology/test_burst_as_onset.py`.

## The committee chose the burst's evidence

Seed 3084000052 failed again after a change of timing. Two associators had seven true picks, while the third had two, and cited the burst once its wait had ended. The committee took the evidence of the lowest sender index.
It now takes the latest quorum among the agreeing associators, if that is at least 0.5 s later. That adds no wait. **The gain on new seeds was not measured,** and it does nothing if all associators cite the burst. The test is
`tests/mesh/test_evidence_choice.py`.
