# Sirens sounded on picks 45 s old

- **Found by:** the history tester (a model).
- **Symptom:** After an outage that healed in two stages, an expired and stronger version sounded sirens that had been
  silent.
- **Cause:** The alarm allowed 30 s from a warning's first delivery, and never used the expiry time.
- **Fix:** Each delivery has a deadline on the monotonic clock, which the siren checks again just before it starts the
  command. If the wall clock has stepped during the warning, the sender's expiry flag selects the reading.
- **Tried or rejected:** Obeying the flag alone would let one peer with a fast clock silence an update, which is
  delivered only once.
- **Cost:** None measured.
- **Test:** `tests/mesh/test_delivery_deadlines.py`, `test_alert_that_expires_before_the_task_runs_does_not_sound`.
