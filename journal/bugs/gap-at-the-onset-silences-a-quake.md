# A gap or a clock step at the onset silenced a whole quake

- **Found by:** the core tester (a model), on 12 real nodes.
- **Symptom:** all wall clocks stepped by 2 or 20 s, 0.1 to 0.25 s after the first P wave of an M5.2. Of 12 quakes, 7 got no ID and no siren. Lost samples did the same.
- **Cause:** the picker takes a step for a gap. That ends the updates of its picks, and hides an onset inside it. The retrigger threshold then took the P wave for the background, and the S wave seldom exceeded it. Half of the sites measured nothing.
- **Fix:** 0.4 s after a gap, strong shaking gives a pick without an onset, as slowly growing shaking does. It must be new: the last pick was under 2.5 s old, or the shaking has outgrown it. A gap in a coda therefore still gives none.
- **Rejected:** continuing the old picks across the gap. Their durations would be wrong by its length, and the restarted filter can double a peak.
- **Cost:** such a pick delays an S pick, so the alarm after a gap of 0.5 s comes about 0.3 s later.
- **Remaining:** only the shaking proves the quake, which takes 2.5 s after the gap. A quake under intensity 4.5 can get no ID, and so can one in the first 12 s of the picker.
- **Test:** `test_strong_shaking_is_measured_after_a_gap_or_clock_step_at_its_onset`.

In the replay, 20 quakes of M5 to M6 under 12 nodes lost all samples from −0.1 to 0.35 s after their first P wave:

| Gap, s | Never alarmed, before | After | Median time to the alarm, s, before | After |
|--:|--:|--:|--:|--:|
| 0.3 | 1 | 0 | 2.5 | 2.7 |
| 0.5 | 1 | 0 | 2.7 | 3.0 |
| 2 | 16 | 0 | Never | 4.4 |
