# The second fit of the decision model

## Failures of the [first fit](decision-model.md), by class

| Class | Virtual seeds | Change |
|---|---|---|
| A burst ahead of a confirmed P wave is confirmed once that wave reaches it, as a second event | 9504023 | The gate `is_overtaken` |
| The last-resort quorum cites picks that were already found to be a burst | 51132 | It selects among the other picks |
| Noise just ahead of the P wave joins it, completes the quorum and ages the candidate, which lowers the threshold | 20956, 87911 | More such training cases, at twice the weight. Premature alerts went from 8 to 7 among about 2,300 mixed cases, so **training did not repair it**. Counting the age from the picks outside bursts is untried |
| A weak, distant P wave at four adjacent nodes of a fragment | 4009814 | None |
| The mesh delivers the fourth pick, or the alert, about a second late | 25262, 9503676 | None in the detector |

Of 584 real-waveform cases of the training split, 24 were late or missed: 6 by the footprint gate (the wave's picks fit one footprint, though all P picks did not),
6 by the gates on witnesses and picking share, 3 without a quorum in the wave, 2 without a wave, and 7 by the model. No model alone therefore reaches 99% there.

Of 34 pilots warned after the S wave, the footprint gate held 16 (sustained shaking of 0.04 to 0.12 m/s², like a bus) and the model 18.

Of 11 fragments of 12 nodes that took over 0.7 s, 10 had high odds and waited for a quorum, so their p99 does not depend on the weights.

## Changes to the fit

Shaking is also averaged by record length (15 features), with four further features. The cases gained pilots, three real quakes for each seed that uses the
picker, and more sirens and returning power. On 2,000 unfitted seeds of the training split, at equal thresholds before calibration:

| | First fit | Second | Second, threshold 1 lower | 1 higher |
|---|--:|--:|--:|--:|
| Live: false alerts | 79 | 60 | 87 | 42 |
| Of those, sirens | 18 | 6 | 9 | 4 |
| Live: late or missed | 98 | 93 | 84 | 107 |
| Files: false alerts | 187 | 146 | 201 | 104 |
| Files: late or missed | 62 | **73** | 44 | 104 |
| False alerts within one footprint | 4 | **7** | 12 | 4 |

On the test split, pilots warned before the S wave **fell from 344 to 332** of 447, and the recorded virtual seed 6743 warns twice, for an unknown reason.

The gain is small, and the changes were not measured separately. The same seeds gave a calibration offset of −4.7, by which all thresholds moved too.
An offset leaves the slope wrong: the observed log odds rise about 0.75 for each unit.

`train` ran the final fit and the calibration. Its parts and the preliminary model came from the same commands, run separately on 21 machines.

The second fit is `2aabda2`. The next commit removes it and its two gates.

## The third fit

The second fit's "three real quakes for each seed" were no real quakes. The generator did not know that family name, and drew ordinary
pick-level quakes with the weight of real ones. That is the likely reason why its pilots got worse. The third fit has two real quakes for each such seed,
the second fit's features, the share of horizontal onsets, and the lead of a possible burst. Some or all hints are omitted in three quarters of the cases, as in
a mesh or with an older release.

It used 14,000 seeds, mined with the first fit's weights instead of a preliminary model, and 2,000 others to calibrate and for this table.
The extraction was split by format, and one part of 500 calibration seeds lacks its cases without waveforms. `train` gives equivalent weights, not the same bytes.

| At equal thresholds before calibration | Live: false | Late or missed | Of those, real records (914) | Files: false | Late or missed |
|---|--:|--:|--:|--:|--:|
| First fit | 84 | 79 | 24 | 135 | 39 |
| **Third fit** | 73 | 60 | 9 | 100 | 51 |
| With 2.5 times the steps | 81 | 60 | 8 | 100 | 42 |
| With 96 and 48 units, twice the steps and more weight decay | 71 | 54 | 8 | 103 | 46 |

Longer and larger fits gain little, so the cheapest was kept. The offset is −4.5. The thresholds for files moved by a further −0.7, to keep their latency.
The features were not measured separately. The gate `is_overtaken` was not restored, since the tracker now makes that test.

## Fitting the thresholds

The five failing recorded seeds are all bursts: 6743, 87911 and 9602470 pass as a quake by themselves, and in 20956 and 25939 a burst joins two or three true picks. Four of them
pass by under 0.3 in log odds, which suggested a poor schedule. A coordinate search therefore minimized latency, lateness and false alerts over the live thresholds, with
two or three ages and three prices for a false alert.

On 1,000 seeds, a flatter schedule seemed to halve the false alerts of small networks at the same latency. That was sampling noise. On 4,000 unfitted seeds of the training
split (15,993 due quakes), which the search itself used:

| Schedule | False alerts from noise | On noise during a quake | Late or missed | Median at 12 to 49 nodes, s |
|---|--:|--:|--:|--:|
| Present (kept) | 139 | 101 | 216 | 0.32 |
| A false alert costs 3 s | 119 | 98 | 241 | 0.28 |
| 6 s | 77 | 73 | 273 | 0.31 |
| 12 s | 29 | 44 | 416 | 0.33 |
| 6 s, with three ages | 65 | 71 | 300 | 0.30 |

Each avoided false alert costs about one late one, so the present schedule is on the curve. Raising it would pass those seeds and repair nothing. The class needs new evidence, such
as real records of how traffic is polarized.
