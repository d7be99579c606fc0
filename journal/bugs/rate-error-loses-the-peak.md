# A sensor whose rate was 3% off had no peak

**Found by:** the tester of the clients (a model).

**Symptom:** Seven nodes with `sample_rate_hz = 103` and a true rate of 100 Hz passed all checks, and were missing from the map of measured shaking.

**Cause:** A recording counted as complete if its samples, at the nominal rate, made 90 ± 2 s. A rate that is 2.2% off exceeds that without a gap.

**Fix:** Gaps and overlaps between segments count as drift if a rate error of 5% over one block explains them.

**Cost:** Real losses of under 5% of the longest block can pass for drift.

**Open, as before:** A recording with the nominal number of samples counts as complete, so that jitter of the blocks' times costs no peak. A sensor that is too fast and
loses just as many samples therefore has a peak despite its gaps. Those two cases of the test are expected to fail.

**Test:** `test_error_of_the_nominal_rate_is_no_gap`
