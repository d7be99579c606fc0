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

Dominant frequency was not used at first: real P onsets (5 to 19 Hz) overlap the synthetic buses (8 to 16 Hz).

## A rank test against common causes

Sirens alerted twice in 30 days at 38,000 nodes. The moveout test compared a logistic residual with a grid of blurred intervals. Any
mismatch of shapes adds evidence in proportion to the pick count: with 900 picks or more, sirens reached 4 to 7 with no moveout at all.
The same mismatch gave a uniform crust −9 to −12 at 115 picks, and delayed it.

A rank test has no shape. In 50 picks files of 1,000 dense nodes with site delays, its parts reached:

| Source | Correlation with the arrivals, as evidence (min/p50/max) | Within blocks, as z (min/p50/max) |
|---|---|---|
| Sirens | 0/1/5 | 0/1/3 |
| Quakes | 1/72/271 | 9/16/30 |
| Quakes with independent site delays | 4/43/204 | 1/5/18 |
| The same, 18 to 40 km deep | 1/9/32 | 0/2/5 |

The last row overlaps the first, which is the limit of a small network's file. The threshold there leans to an alert. The other
columns cannot help: the picker's amplitude at the trigger is 10 times the sensor's noise, with a log deviation of 0.38 for buses.

| Change, on tuning seeds | Effect |
|---|---|
| Order evidence of 18 replaces the abrupt and site-delay shapes | 38,000 nodes, uniform crust: 0.26 to 0.22 s. Sirens in a file of 1,000 dense nodes: 18 to 2 of 30. That file's quakes with site delays: 0.72 to 0.82 s |
| The same threshold of 11 for every lone network | A file of 1,000 nodes citywide took 1.07 s instead of 0.94. At 6 for a wide front it took 0.95, but sirens passed once in 200; 8 gives 0.96 |
| Leaving out 8 blocks if adjacent residuals correlate, and sampling growth from all picks | A dip with two bursts at 400 dense nodes, live: 18 to 8 of 30 (15 before the rank test). Counting decay too: 5 |
| Growing shaking beyond one burst confirms a small network early | 100 dense nodes with site delays: 0.86 to 0.65 s |
| In a city, a growing front need not have filled its core | Site delays: mean 0.537 to 0.520 s, p90 0.66 to 0.62. The eleventh pick arrives at 0.41 s and the shaking evidence at 0.50 s, so the first amplitude update is now the limit |
| A core share of 4.5% instead of 7.5% | 2 ms; reverted |

## Chattering nodes

Ten keys that each sent three random picks a second raised an alert in 23 of 40 runs at 40 nodes, and hid the quake in 11. Picks
within 0.85 s merged before they were counted, and the others raised the noise rate of the whole region.

| Attempt | Result |
|---|---|
| Mute a node at 3 picks in 2 s, 4 in 15 s or 5 in 35 s | No quake hidden at the detector, but 10 of 24 still alerted at 40 nodes, before the third pick. Ridgecrest's recall fell from 383 to 347, since its stations do pick that often |
| Looser limits for files | Recall 384 |
| Ten nodes wait while two have just repeated a pick | 0 of 24. At 0.3 and 1 picks a second, 3 and 2 of 24 remain: those are first picks, and so a fake wave |
| A repeat within 1 s is suspicious | Virtual seed 26675 took 2.7 s: S followed P by 0.9 s. Of 56,076 nodes in generated quakes, none repeated within 0.5 s |

A consistent fake wave can only be refused by waiting for its witnesses. Of 60 at 60, 80, 100 and 140 nodes citywide:

| Wait | Confirmed | Real decisions over 1 s and 1.3 s, of 941 at 80 nodes |
|---|---|---|
| As before | 47, 31, 18, 5 | 5, 0 |
| For 2 witnesses instead of 4 | 37, 15, 12, 0 | 11, 1 |
| Always until the deadline, from 60 sites | 47, 15, 14, 3 | 7, 0; p90 0.61 to 0.75 s |
| The same, and for witnesses up to 1.1 s | 47, 3, 4, 0 | 17, 2 |
| For witnesses up to 1.2 s, from 120 sites (chosen) | 45, 25, 15, 0 | not measured apart |

## Frequency in fragments

In fragments of 400 nodes, the late quakes and the false bursts were the same weak, compact sets of picks. The features of every
evaluation were recorded for 2,514 fragments, and linear scores were fitted to the best evaluation of each case:

| Score | Over 1.25 s or never | Alerts from one burst, from two |
|---|--:|---|
| Three special cases (before) | 34 | 12, 22 |
| 11 features without frequency | 33 | 5, 8 |
| 15 features with frequency | 18 | 1, 2 |
| 7 features with frequency | 22 | 1, 8 |

The fit relies on the generator's frequencies more than real records allow, so the rule limits them: they never count against
growing shaking, and give no credit above 500 sites. In the detector, bursts then alerted in 1 of 5,584 fragments instead of 24, and
the mean decision came at 0.48 s instead of 0.55.

| Wrong guess | Result |
|---|---|
| Ignore a high frequency at each strong site, or each site in a coda | That biases the sum of a burst upward: seeds 84757 and 85544. The total is clipped instead |
| Low frequencies add to the shaking evidence without limit | A bus at 10 Hz at every site passed |
| Any low frequency may excuse a wide burst | One pick at 10 Hz confirmed a burst joined to a distant quake (seed 21360). The picks must not be clustered |
| Most fragments that never alert are refused by the rule | Their quorum spanned two districts. An associator joins those, and `fragments` now does too |

A burst just before a quake can supply two of the four evidence picks (seeds 21640, 22994, 28039, 85332): in 38 of 4,500 sparse
networks and fragments with a burst up to 1.5 s before the fourth arrival. Ranking the evidence by frequency gave 33, and was reverted. Waiting
when two picks have high frequencies, or counting the deadline from the first quorum within 15 km, repaired none of the seeds that
they were tried on. The fit explains those picks better than a separate burst does, and often no true quorum exists yet.

## The yearly rate

Replaying three years of bursts would take 37 core-hours. `coincidences` instead oversamples adjacent groups and loud amplitude
draws. By resampling sites, one generated bus in 5,000 reaches a shaking evidence of 4, and one in 150,000 reaches 7, so large networks
now require 6 (interpolated: one in 50,000). That fear was mostly wrong: with the threshold at −2, none of 1,600 sampled bursts alerted, since the other tests
refuse them. The daily sources were the real risk. In 600 days at 1,000 nodes, the tail of a drill's sirens and a dip joined to a burst
alerted once each, both as a wave with σ at its bound. Such a wave now needs 4.5 evidence per pick and shaking that has not died down.

At 38,000 nodes, returning power then alerted on 3 of 40 days, because of the rank test: among so many triggers a wave selects picks
that are in its order (10 to 16), and restarting appliances grow (5 to 9). Under 3.5 evidence per pick, growth no longer counts and the
abrupt moveout test applies again.

## CPU time

One decision is a flat profile of small array operations: no line takes over 3%. Ending the fit at a gain of 0.2% saves about 0.5 ms of 6.
Reusing the wave while only amplitudes change cut the searches of 12 burst groups from 1,075 to 300, and their time from 4.5 to 1.8 s.

## Which picks an alert cites

Seven failing virtual seeds had a burst within two seconds of a quake in a sparse network. The alert left during the quake, but most
of its four cited picks were the burst's. Ranking the picks also by frequency (0.06 s for each hertz) repaired seed 1007031, and adding
amplitude (0.2 s for each factor of e) repaired 3953. Together they broke 20956, whose bus is stronger than its quake. Half of both
weights passes all three, and was chosen on those seeds. The other five have too few true picks at that moment, or prefer the wrong ones
all the same. The fit still includes the burst, and a stolen key can get its pick cited by claiming a large amplitude.

## Air waves that passed

`coincidences` gave three false alerts: thunder in seeds 500015 and 500320, and a sonic boom in 500232. The first guess, an air wave
joined to bursts, was wrong: forcing one or two bursts beside 1,200 thunderclaps and 600 booms gave alerts in one city only, with
either number of bursts.

Both thunderclaps came from a long channel overhead, whose first 15 picks spanned a radius of 2.3 km and grew like a quake's. That class
was oversampled by keeping only loud thunder with 11 picks over a radius of 1.9 km in its first 1.1 s. The boom was a band of picks along
a fitted S wave. A slow front explained 96% of its residual variance, but a radius over 3 km exempted it from that test.

| Change, on tuning seeds | Effect |
|---|---|
| None | 11 of 500 such thunderclaps alert at 1,000 nodes, and 4 of 100 at 400 |
| The radius must exceed the duration of the picks times 4 km/s | 7 of 2,000: the fit drops the first picks, which shortens the duration |
| It must exceed σ times 15 km/s (chosen) | 0 of 2,000, and 0 of 300 at 400 nodes. The mean decision on 50 quakes with site delays stays at 0.70 s |
| Only a wide P wave is exempt from the slow-front tests | Refuses the boom. Recall on the Italy and Ridgecrest picks is unchanged |
| No looser slow-front limit for a compact network, and the two smoothness statistics are added | Thunder above 100 dense nodes: 18 of 300 to 11 of 400 other cases |
| That sum applies within 3 km instead of from 32 picks, at 0.6 instead of 0.65 | 8 of 400. Most of those trigger over 70% of the sites, as a quake on smooth geology would |
| Growth adds to the order evidence only if the shaking is not very weak | Refuses the returning power of seed 400015 and the sirens of 400001 |

A fitted 340 m/s source was not tried. With up to six loud points it would have about as many parameters as there are picks.

## One score for wide bursts

Fragments used a regression, and whole networks of up to 500 sites two special cases. Scores were fitted again to the recorded
evaluations of 640 networks of 400 nodes and their fragments: 1,590 quakes (all slow ones and a fifth of the others) and 8,924 cases of
one or two bursts. The counts are on the training set.

| Score | Over 1 s | Over 1.25 s | Alerts from one burst, from two |
|---|--:|--:|---|
| Before | 73 | 21 | 0, 2 |
| The same features, for whole networks too | 41 | 13 | 1, 3 |
| With the pick count and the distance of the source | 40 | 13 | 0, 1 |
| With σ too (chosen) | 37 | 9 | 0, 2 |
| The same, with a threshold lower by 1 | 29 | 5 | 5, 10 |
| One per-site regression on frequency and amplitudes, instead of the two sums | 104 | 44 | 6, 14 |

Two virtual seeds then failed. In 84757, two bursts in a dense fragment counted as picks outside any burst, since no live site was near
their centers; those counts are now ignored within a 2 km radius. In 3953, a burst joined to four picks of a quake passed at once; the
frequency evidence must now be positive at first. In the detector, none of 7,327 burst cases of the same cities then alerted; six in seven of
them were not in the training set.

Tracing every decision after 1.1 s found three more causes, which were repaired together:

- The deadline counted from the fourth site, whereas the promise counts nodes.
- A burst simultaneous with a quake was not set aside, since time and amplitude did not separate them. Frequency does.
- Three adjacent sites and two others lacked 2 to 3 units of evidence. Fragments of up to 45 sites, not 24, now get the lower floor, and
  growth counts there even if it is weak. A burst plus one stray pick alerted in 0 of 3,564 cases, before and after.

| Nodes | Fragments | Decisions over 1.1 s, before and after |
|---|--:|---|
| 30 | 3,319 | 5, 2 |
| 80 | 3,106 | 2, 0 |
| 200 | 1,348 | 3, 2 |
| 400 | 4,462 | 13, 8 |

With further seeds (19,074 fragments of 30 to 200 nodes in all), three decisions came after 1.2 s or never. One had no quorum with consistent
times, one was a weak quake that half of the sites missed, and the second fit below repairs the third.

Virtual seed 1000090 was not slow to gain evidence. Its best wave took in a false trigger 15 km away, left out a true pick, and so had no
quorum. Fitting the quorum alone decides after 0.55 s instead of 1.52.

In virtual seed 8686, dozens of weak, high-frequency picks just before the quake blur the fit of 170 picks, and the decision comes 1.76 s
after the first P. Setting a burst aside among up to 192 picks instead of 96 did not make it earlier, and was reverted.

## Irregular fronts

Quakes that 40% of the nodes pick were late because the sum of three shape statistics had a fixed limit of 0.2, about its sampling error
at 40 picks. The limit now rises by 0.03 for each pick outside the best two bursts: 1 of 150 is unconfirmed at 1.5 s instead of 4, and
3,000 adjacent triples and 2,000 pairs of bursts gave no alert. Applying it under 500 sites too removed two other limits. Two bursts in a
file of 400 nodes then alert in 0 of 1,000 cases instead of 3 of 500 (adjacent ones still in 2 of 600), and its quakes take 0.01 to 0.04 s longer.

On the 40 seeds from 500,000, three such quakes remain unconfirmed instead of four. They are picks files with site delays, which the
test for common causes still refuses at 1.5 s.

## Ablation

Each of 27 special cases was disabled in turn, on 3,705 quakes, 9,827 noise cases and a sixth of the real picks.

| Result | Special cases |
|---|---|
| No effect; removed | The depth limit of a flat front; the allowance for late, weak growth |
| No effect; kept, since they concern cases that the sample lacks or has too few of | Core share in a coda; *p* of an S wave; residual correlation in a city; died-down shaking; evidence per pick of a blurred wave; the cap on the order evidence; a site's second node; growth with two bursts; fragments in a file; the shortcut past the burst scan |
| Changed alerts or latency | The other 15. Largest: the compact-network test (17 more false alerts) and the weak saturated network (17) |

Writing the squared path lengths as matrix products took the decision of `comparison` from about 4.6 to 4.0 ms in a loop, which is within
the variation between runs. Timing a second call, with warm caches, did not change the ratio to PyOcto much. Of that decision, the
search takes a quarter and the tests an eighth; location uncertainty, magnitude and the buffer take most of the rest.

Virtual seed 6743 then alerted falsely. A district saw only the edge of a burst, whose small radius made the source seem distant, and
that term outweighed the waveforms. Picks that one burst covers are now refused if neither their frequency nor their growth suggests a quake.

## Bursts just before a quake in a dense network

In virtual seed 8686, two bursts preceded the P wave by under a second. One blurred wave fitted all three, and its first 32 picks showed no
shaking. Setting one burst aside among up to 200 picks, instead of 96, changed nothing. The search now cuts the picks at the change point
of their cumulative shaking evidence and fits again, which took that alert from 1.50 to 0.77 s.

| One or two bursts 0.1 to 1.2 s earlier, 320 tuning seeds | 400 nodes, before | After | 1,000 nodes, before | After |
|---|---|---|---|---|
| First P to decision, p90/p99 (s) | 1.02/1.19 | 0.81/0.99 | 0.93/1.05 | 0.77/0.94 |
| Quakes never confirmed from their P picks | 2 | 0 | 0 | 0 |
| Alerts with thunder in place of the quake | 2 | 2 | 0 | 0 |

## Two bursts in a coda

In virtual seed 3000203, two adjacent bursts with low frequencies alerted a fragment of 400 nodes, 21 s after a quake. `cb0ba70` did so too.
Refusing every weak wave with its source beneath the picks raised the decisions after 1.3 s from 8 to 11 of 6,274 fragments of that network.
That test is therefore applied only in a coda, where people have just been warned. It was made on this one seed.

## A power dip that seemed to grow

The one alert in a new year at 38,000 nodes (seed 700020) was a power dip whose first 32 glitches reached a shaking evidence of 3.17. That
skipped the test for simultaneous picks, which stood at -265. Slight growth no longer outweighs a value under -50. The year before had also had one
alert, of another kind, so further such causes are likely. The year was not repeated after the repair.

## Noise in small live networks

The daily sources had been tried only from 100 dense or 1,000 sparse nodes on. A sweep down to 5 nodes, with amplitude updates, found high rates.
All counts are from tuning seeds.

**Thunder over a few streets.** Both tests for a slow front need 16 picks, and used only the picks of the fitted wave. That was often one band of the air wave: 5 to 12 of
38 sites. A plane, circular or quadratic surface through all nearby picks explained over 85% of the residual variance of most thunderclaps, and at most 83% with a quake and other noise.

| Alerts in 500, at city density | 6 nodes | 12 | 20 | 40 | 100 |
|---|--:|--:|--:|--:|--:|
| Thunder, before | 78 | 105 | 89 | 21 | 11 |
| With a significant surface (evidence 6) | 75 | 52 | 25 | 4 | 8 |
| And a wait of 2.4 s for any surface, within one footprint | 21 | 13 | 18 | 4 | 8 |
| Missed quakes, before and with the first step | 24 | 9 | 2 | 0 | 0 |
| Missed quakes, with both | 41 | 12 | 2 | 0 | 0 |

**A bus at five homes** alerted 25 times in 4,000, which is three times a day on a bus route. The median of five amplitudes is not a safe statistic.
Requiring growth or excess amplitude in inverse proportion to the site count took buses from 9 to 0 and sirens from 34 to 0 of 3,000 cases on 5 to 20 nodes, trains from 24 to 3
and thunder from 106 to 34. Missed quakes rose from 182 to 248 of 3,000. The design gives such a group reduced coverage, so we took that side.

**Sirens and power faults in sparse networks.** The rule decided 0.15 s after the fourth pick, before any amplitude update, and up to 24 sites any sustained shaking counted
as a rupture. Logistic regressions on the evaluations that it passed had these weighted losses: 898 with moveout and growth, 617 with amplitude and evidence per pick too, 497
with 15 features. We kept four terms and a margin that falls until the deadline.

| Alerts in 1,000, citywide: before, after | 12 nodes | 30 | 80 |
|---|---|---|---|
| Sirens | 442, 39 | 79, 10 | 5, 0 |
| Power dip | 25, 3 | 25, 3 | 8, 0 |
| Power returning | 49, 35 | 156, 98 | 138, 45 |

Through the picker, decisions after 1.3 s rose from 0 to 2 of 1,205 fragments of 12 nodes (one quake, with a burst), and stayed at 0 of 9,591 at 30 and 80 nodes.
A threshold higher by 1 gave 70 instead of 98, and twice as many late fragments. Returning power is not solved: the generated appliances grow like a weak quake.
In a picks file the same score removed at most a third of the alerts, so it is not applied there.

**Three sites with strong shaking** were 2.5 s late in virtual seed 3001334. Their shaking made up for a deficit of 0.4 at the evidence floor, and the test for local
sources then applied the floor again without that credit.

**Growth does not help against wide bursts.** At 400 nodes citywide, adding 0.2 times the growth evidence to their log odds took decisions after 1.1 s from 7 to 5 of 4,071, but raised
the highest odds of bursts from 2.7 to 4.8. Generated buses reach a growth evidence of 24. It was not kept.

## Pairs of bursts after a quake

Three of 10,000 virtual seeds, all at 400 nodes citywide, got a second ID from two simultaneous bursts. In 4006101 and 4006709 the coda was strong. High frequencies are no evidence
there, but the log odds against wide bursts, which were fitted with them, still applied. They now need growing shaking there. 60 foreshock and aftershock cases did not change,
but those have no frequencies, so the cost to real aftershocks is unmeasured.

In 4009680 the source fitted 1.4 to 2.1 radii from the picks, beyond the limit of 1. A limit of 2 only delayed the alert, and 3 refuses it. That value comes from this one seed.

Seed 4009814 stays late: three weakly shaken sites of six have log odds near 0. We found no feature that tells them from a burst.

## An aftershock that looked like wrong clocks

In seed 4008984 the aftershock's sites had been behind a partition during the main shock. They seemed to have been silent, as sites with wrong clocks do. In a live network, picks
received over 10 s after the known wave passed are no longer taken for it. The alert went from 2.33 s to at most 0.41 s.

## The first line of a sonic boom

Three new years at 38,000 nodes had three alerts. In seed 800264, after 0.39 s, the 43 picks of a sonic boom fitted an S wave from about 55 km, before the slow front could show.
A lone S wave means a weak quake, so in a large network its picks must now span 0.7 s. The latency percentiles of 300 city quakes and 200 shallow ones did not change.
The three years ran without this repair, which also refuses the sonic boom of seed 800989, found later.

The thunderclap of seed 801043 is not repaired. Its 208 picks have a radius of 1.2 km and fit a source at the depth limit of 1.5 km. A shaking evidence of 15
outweighs their moveout of -7. Its clustering (0.23) is just under the limit of 0.25, and its residual correlation is 0.39.
