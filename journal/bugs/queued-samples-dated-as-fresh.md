# After a pause, old samples raised a live alert

- **Found by:** the history tester (a model).
- **Symptom:** Ten paused nodes sounded for a quake of 70 s before.
- **Cause:** Lines without a time were dated by the read, although they had waited in the pipe. OpenEEW messages in
  whole seconds had the same fault, and their network jitter looked like gaps.
- **Fix:** `SampleClock` dates each sample after its predecessor for as long as samples arrive faster than real time.
  Samples that may be either old or fresh are skipped.
- **Cost:** The first packet after a real outage is dated before it, and up to 0.1 s after it is skipped. A script that
  itself holds old samples back for over 0.1 s after the pause still needs a time column.
- **Then:** An OpenEEW message that followed a lost one was dated one packet early. Its `device_t`, plus the offset of the
  promptest message, is now a lower limit. [Shorter messages](short-openeew-message-after-a-loss.md) need more than that.
- **Test:** `tests/node/sensors/test_irregular_streams.py`.
- **Expected failure:** `test_lines_after_a_pause_have_their_true_times`. Its two cases give the node the same reads, and need different times, so no decoder can pass both.
