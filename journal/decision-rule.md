# The decision rule

## Problem

Four picks on one wave occur constantly in a noisy network, and a burst of 30 adjacent nodes fits a wave well. One
rule must refuse those for any network size from 4 to 38,000 nodes, and still decide within about 1 s.

## Rules compared

`python -m benchmarks.detection.rules` scores the same fitted waves with each rule: 1,000 nodes citywide, 100 seeds
not used for tuning, half with 0.2 s site delays, at commit 7655aed. The last four columns count false alerts in 100.

| Rule | Threshold | First P to decision, p50/p99 (s) | Missed in 3 s | Burst | 3 bursts | Thunder | Power dip |
|---|---|---|---|---|---|---|---|
| picks on one wave | 4 | 0.31/0.71 | 0 | 98 | 100 | 86 | 81 |
| picks on one wave | 40 | 0.60/1.10 | 0 | 0 | 97 | 0 | 53 |
| picks on one wave | 100 | 0.95/1.86 | 0 | 0 | 0 | 0 | 36 |
| picks on one wave | 200 | 1.38/2.67 | 1 | 0 | 0 | 0 | 26 |
| evidence with silent sites | 25 | 0.31/0.71 | 0 | 98 | 100 | 47 | 81 |
| evidence with silent sites | 250 | 0.59/1.08 | 0 | 1 | 95 | 0 | 56 |
| evidence with silent sites | 500 | 0.76/1.51 | 0 | 0 | 1 | 0 | 40 |
| evidence with silent sites | 1000 | 1.10/2.51 | 0 | 0 | 0 | 0 | 30 |
| 3 neighborhoods deleted | 0 | 0.52/1.18 | 0 | 1 | 2 | 7 | 59 |
| 3 neighborhoods deleted | 22 | 0.67/1.51 | 0 | 0 | 0 | 0 | 52 |
| 3 neighborhoods deleted | 100 | 0.86/1.91 | 0 | 0 | 0 | 0 | 40 |
| 3 neighborhoods deleted | 300 | 1.13/2.39 | 0 | 0 | 0 | 0 | 34 |
| burst scan | 15 | 0.38/0.74 | 0 | 9 | 18 | 13 | 70 |
| burst scan | 25 | 0.45/0.96 | 0 | 0 | 4 | 0 | 63 |
| burst scan | 55 | 0.66/1.43 | 0 | 0 | 0 | 0 | 48 |
| burst scan | 150 | 1.25/2.47 | 0 | 0 | 0 | 0 | 28 |
| complete rule | 1 | 0.69/1.28 | 0 | 0 | 0 | 0 | 0 |

- A pick count or plain evidence needs a threshold above three bursts, which a small network can never reach.
- Deleting three neighborhoods (greedily here) was the starting design. It cannot confirm anything within about 108 sites.
- The burst scan charges for each burst instead. **At this size its curve is no better than deletion's** (1.43 against
  1.51 s). It was chosen because the same formula serves a 4-node fragment.
- No threshold of any of them refuses power dips. The complete rule does, by its moveout test, and its falling
  threshold gives the lowest p99 of the settings without a false alert from bursts.

## What failed on the way

Counts are from tuning seeds. Several fixes were often made together, so a count after a fix is not that fix's alone.

| First attempt | Result | Change |
|---|---|---|
| The common cause had clock jitter only | Power returning alerted in 44 of 96 | Slow ramps as alternatives, and required moveout in wide networks: 9 of 64 |
| Strong moveout excused a diffuse front | 6 of 64: among many false picks, any wave selects some that follow it | No excuse under 3.5 evidence per pick: 0 of 48 |
| S waves could come from any distance | Thunder fitted as an S wave from 1.5 km depth, 11 of 96 at district density | An S-only wave needs an 8 km path: 0 to 2 of 48 |
| Every pick of a site counted | S picks widened σ until P looked diffuse: 13 of 96 missed at 100 nodes, 18 of 48 late batches | First pick per site, and a retry on the first half: 0 and 1 |
| A burst that imitates a wave only cost more | 2 of 2,000 single bursts alerted, both at the edge. That is hundreds a year | Timing never confirms what one burst covers |
| Wide bursts were ruled out by the size of the district | Small districts of a large network alerted on bursts | The size of the network decides |
| Silence was counted up to the typical pick delay | After a failover every delay is long, so the wave never seemed to have passed | The delay is bounded |
| Full strictness from 400 sites | 29 of 96 cases of 8 sources alerted at 100 nodes | From 100 sites, and picks ahead of the wave count against it: 10 of 64, for 0.5 s more latency there |
| A quadratic surface described every slow front | At 38,000 nodes, 17 of 440 thunderclaps passed, as P or S waves: several loud points give an irregular front | Adjacent picks shared 0.66 or more of the residual variance, against 0.40 at most in 24 quakes, so a city refuses over 0.55. The exception was an S wave that few sites picked, now refused too: 0 of 800 on new seeds (first 3 s of each) |
| Only a solution with 100 sites could be a mislocated passing wave | Districts 25 km away located 55 and 76 picks near themselves, and started a second event | An onset within 0.4 s of a known P wave is that quake |
| Widening the association when a fragment lacks a quorum | Did not rescue the case that prompted it | Removed |

## Amplitude as evidence

With 0.2 s site delays at 38,000 nodes, the decision took 0.73/0.96 s (p50/p99 of 120) after the first P. In traces, every test but
one had passed at 40 to 80 picks: the moveout test needed 200 to 470. The earliest picks are the tail of the site delays, which
grows exponentially, like a blurred power dip. In sparse networks of 400 nodes the obstacle was another: a burst is 6 km wide
there, and outgrowing it took until the deadline.

Both need evidence other than time. Logistic regressions of generated P waves against generated buses, at 0.5 s:

| Feature | Log loss (chance is 1.39) |
|---|---|
| Amplitude | 1.20 |
| Growth since the trigger | 1.15 |
| Both | 1.10 |
| Both, and the recent amplitude over the peak | 1.10 |
| Amplitude over the root sum square of a constant and the trigger amplitude (fewer distant sites in this sample) | 1.04 |
| The same, with the sensor's noise estimated from the pick's quality | 1.06 |

One site says little, and at 0.25 s almost nothing (1.29). Amplitude alone is confounded because a noisy sensor only ever reports
strong signals. The sum over 32 sites is decisive.

| Change, on tuning seeds | Effect |
|---|---|
| Shaking evidence replaces moveout against abrupt causes | 38,000 nodes: 0.73/0.96 to 0.54/0.76 s |
| It rules out bursts wider than a footprint (measured together with setting a burst aside) | 400 nodes and their fragments: median 0.73 to 0.51 s after the qualifying pick; over 1 s in 28 of 698 instead of 61 |
| Common causes blurred like site delays, in a city | Sirens alerted in 0 of 30 picks files of 6,000 nodes. A picks file at 38,000 nodes now takes 0.81/1.02 s |
| A flat front needs 70% of the sites, in a picks file | Power dips alerted in 28 and 10 of 60 at 100 and 400 dense nodes, instead of 46 and 26. At 100 nodes, quakes that 40% pick are missed in 55% instead of 40% |
| Ten nodes wait for four more, predicted by the fitted wave | Little: 26 of 30 forgeries passed at 100 nodes and 15 at 200, since the fit explains the silence with a slow wave |
| The same, also predicted by distance from the picks | 9 and 0 of 30. It costs 0.1 s at 80 nodes. At 40 nodes a longer wait still passed 23 of 30, and made a real quake 1.5 s late at 30 |
| A limit on the sum of three shape statistics | Adjacent pairs and triples of bursts at 1,000 nodes: 3 of 7,200 and 10 of 2,800 to none. The p99 with site delays in a picks file rose from 1.26 to 1.46 s. Requiring 12 picks beyond two bursts did the same for 1.66 s |
| Picks of one building merge within 0.85 s, not 0.4 s | Three fragments that never alerted: their fourth node was a noisy sensor, 0.44 s late |

On 60 new seeds at commit 6f8d82c, `benchmarks.detection.rules` gives the complete rule 0.73/1.23 s without updates and 0.54/0.95 s
with them, and no false alert. The fastest other rules that refuse three bursts are the burst scan at 55 (0.63/1.17 s) and deletion at 22
(0.65/1.20 s); they alert on 36 and 38 of 60 power dips.

| Wrong guess | Result | Change |
|---|---|---|
| Growing, strong shaking means a quake | Thunder passed in 3 of 200 at 1,000 nodes | It also needs a sharp front: 0 of 700 |
| Strong, sustained shaking rules out a common cause | Sirens alerted in 34 of 48 dense districts | It must grow: 0 of 40 |
| 150 widespread picks with moveout need no burst scan | Eight bursts alerted in 5 of 150 | Only if adjacent sites do not pick together |
| A fragment can accept shaking evidence just under 0 | Bursts without any update have exactly 0, and alerted in virtual seeds 21360 and 70546 | The growth must be positive |
| Moveout can make up for weak shaking in a fragment | 10 of 1,260 bursts alerted | Only at the deadline, and by 3.5 at most: 4, and one M4.0 at 37 km is missed |

Dominant frequency is not used: real P onsets (5 to 19 Hz) overlap the synthetic buses (8 to 16 Hz).
