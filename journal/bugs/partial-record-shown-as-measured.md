# Intensity VIII was published as a measured III

- **Found by:** the storage tester and the history tester (models), on real processes.
- **Symptoms:**
  1. After a dropout or a power cut, a door slam or a weak aftershock within 90 s became the site's measurement: 3.7 for a true 8.3.
  2. After a power cut, clocks without NTP resumed from before it. Quiet samples completed the recording, so the P wave was the measured
     peak (5.6 for 9.0), and dataselect served those samples at the time of the S wave.
  3. One sensor that the console listed with a wrong scale, or that repeated a constant, lowered its cell from 8.3 to 3.0 or 3.7.
  4. A power cut within 4 s of the alert left the map without a measured site for good, although the recordings held the S wave.
  5. A node whose Wi-Fi was down for the alert's 30 s never recorded the quake.
- **Cause:** No value said which interval it covered. A report's row had only an end, and a recording had a peak only if its timestamps were complete.
- **Fix:** Every source gives a peak with a gapless interval, and `catalog/shaking/sites.py` applies one rule to all: a record that covers the S wave is a
  measurement, and any other a lower bound.
  - An associator starts a new row after a gap of 2 s in a node's updates. An update without any motion extends no row.
  - A recording has the peak and interval of its strongest gapless part. Constant and invalid samples are a gap.
  - The picks' stored measurements are a third source, so a dropout can be longer than the buffer of samples.
  - Samples join a recording only if their clock agrees, within 5 s, with the alert's age on the monotonic clock, or with NTP. An alert that arrives expired
    starts a recording, unless its age is unknown and the node's clock has not reached its expiry.
  - The catalog stores when a sensor reported a wrong scale, delay or noise, and omits its peaks. A cell with under three sites counts as at least half the typical residual.
- **Attempts that failed** on real processes:
  - A site whose updates stopped after its S wave still counted as unmeasured, as before. A power cut of the whole town therefore took 8 of 12 sites off a complete map. Such a site is now both measured and silent.
  - The four nodes of the dropout still had no recording. They included the committee's majority, so the alert was an emergency one, which a member does not trust after its expiry. Any verified certificate now starts a recording.
  - Reading every node's last contact raised a public map of 38,000 nodes from 22 to 100 ms, and merging took 1 ms for each report. Only the operators' map now reads the contacts, and takes 70 to 80 ms; a report takes 0.3 to 0.5 ms.
- **Regressions of the fix,** found by its tester (a model):
  - Sensors that broke after the S wave, while the catalog was down, lost their good peaks, because the catalog dated a fault back to the previous contact. The node now reports the fault's age.
  - A rupture peaked 11 s after its S wave, and destroyed a cell. That was a measured 6.3 among neighbors of 8.3. A cell whose records were cut off at under half of what the whole ones around it suggest is now an estimate, and such a public square is omitted.
- **Rejected:**
  - A boot ID in the journal. A node that lost its power before its first save has no journal, and would still record quiet samples once it heard of the alert.
  - Any finite deadline as proof of an alert's age. Once stopped clocks pass the expiry, the mesh derives a deadline from those clocks.
  - The table of sensing gaps for faulty sensors. It also holds every boot's warm-up and every power cut, so it would discard good records.
- **Cost:** A row has 11 bytes instead of 9, and a node up to three rows. Migration 0019 converts the stored reports, whose rows keep counting from the origin.
  A site counts as measured later: a third of the rupture's duration after the S wave, so 5 s for an M7. After a reboot without NTP, a recording ends at the power cut, unless the alert is still live.
- **Not covered:** A node that lost its power before any save, whose clock and all of whose peers' clocks resumed from before the quake, and that hears of the alert only after those clocks have passed its expiry.
- **Tests:** `test_shaking_under_faults.py`, the last tests of `test_waveforms.py` and `test_district_peaks.py`, and `test_shaking_truth.py`.
- **Adapted tests:** Those of recordings used noiseless samples, which now count as a stalled sensor, so they have noise of 0.0001 m/s². The case of
  `test_recording_is_appended_on_request_and_continued_after_two_power_cuts` without a second alert now has NTP; without it, continuing was the bug.

## Against the true field

`test_shaking_truth.py` generates 48 nodes in 6 km², an M5.5 to M7, an aftershock and a door slam at each node. Seven ninths of the sites get one fault between 5 s before and 7 s after the S wave, mostly a whole cell at once:
destruction, a restart, a restart with a rewound clock, a short or long dropout, a stalled sensor or a wrong scale. The associator restarts once. It has no mesh and no detector: the solution is the true one with a random error.
The first table is of the first version, the 62 seeds from 8 to 69, and the cells at intensity VI or more.

| Time after the origin | Measured cells | Their worst error | Estimated cells | Of those, two units too low |
|---|--:|--:|--:|--:|
| 10 s | 147 | -1.27 | 474 | 8 |
| 20 s | 80 | -0.68 | 541 | 7 |
| 70 s | 88 | -0.68 | 533 | 6 |
| An empty catalog, after the nodes' refill | 209 | -1.29 | 412 | 4 |

All 383 destroyed sites in strong shaking were listed, and no other. Seed 4 has a measured cell that is 1.84 too low.

After the repairs above, on the 60 fresh seeds from 70 to 129:

| Time after the origin | Measured cells | Their worst error | Estimated cells | Of those, two units too low |
|---|--:|--:|--:|--:|
| 10 s | 128 | -2.04 | 442 | 1 |
| 70 s | 146 | -2.04 | 424 | 1 |
| An empty catalog, after the nodes' refill | 203 | -1.19 | 367 | 1 |

All 379 destroyed sites were listed, and no other.

**Open:** One measured cell, of seed 81, is two units too low until the recordings arrive. Its sites lost their power about 3 s into the S wave, and shook far more than their neighbors.
Requiring a longer record would leave a town that loses its power 3 s into an M6 without any measured site, which was one of the symptoms. Estimates that are too low have an expected failure in `test_remaining_losses.py`.
