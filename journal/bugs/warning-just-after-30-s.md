# A warning could start just after 30 s

- **Found by:** the detector's developer (a model), with seed 6780 and the stricter checker.
- **Symptom:** A returning node was first warned up to 0.04 s after the oldest pick had become 30 s old.
- **Cause:** The expiry comes from the picking node's clock, which was that much fast, and the receiver allowed no margin.
- **Fix:** A member starts no warning in the last 0.25 s, the largest error that the mesh leaves uncorrected.
- **Cost:** An alert that is issued at the committee's limit of 29.7 s can reach members too late to sound.
- **Test:** `test_no_warning_starts_within_the_clock_tolerance_of_the_expiry`.
