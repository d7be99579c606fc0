# Samples over 0.25 s late kept the host's wrong time

- **Found by:** the sensors and core testers (models).
- **Symptom:** A pick was stored 60 s early, and a quorum of four did not alert.
- **Cause:** Samples counted as dated by the host only within 0.25 s of its clock, however large that clock's error.
- **Fix:** The node takes the clock by which the delay is plausible, or else the one that gives the smaller delay.
- **Cost:** None.
- **Test:** `test_late_samples_that_follow_a_wrong_host_clock_are_corrected`.
