# The archive hid quakes from the review and from the go-live report

**Found by:** the tester of the operator's tools (a model).

**Symptom:** Picks that were archived while their window was queued never became an event. After an archive run, the
report omitted the quakes that the network had missed in that period.

**Cause:** `archive` ignored the review's queue. The report's period began at the oldest remaining pick.

**Fix:** `archive` first completes the due reviews, and leaves the picks of any window that is still queued. It records
the times of its batches, from which the report takes its period. Noise is sampled only from later days.

**Cost:** Picks that a fast clock has dated in the future stay in the database until that time.

**Test:** The test of a pending review in `tests/catalog/review/test_past_state.py`, and of an archived period in
`tests/catalog/test_go_live.py`.
