# A sensor whose rate was 3% off had no peak

**Found by:** the tester of the clients (a model).

**Symptom:** Seven nodes with `sample_rate_hz = 103` and a true rate of 100 Hz passed all checks, and were missing from the map of measured shaking.

**Cause:** A recording counted as complete if its samples, at the nominal rate, made 90 ± 2 s. A rate that is 2.2% off exceeds that without a gap.

**First fix:** Gaps and overlaps between segments counted as drift if a rate error of 5% over one block explained them. Jitter looks like drift to that rule, so a recording
with the nominal number of samples also counted as complete. A sensor that was too fast and lost just as many samples then had a peak despite its gaps.

**Fix:** The rate error is the median over spans of 1 s or one block, which neither jitter nor occasional gaps move.

**Cost:** Losses of under 5% that occur in most seconds pass for drift.

**Test:** `test_error_of_the_nominal_rate_is_no_gap`
