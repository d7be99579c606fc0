# The review missed late picks at a window's edge, and dropped a window after an error

**Found by:** the storage tester (a model). The other two were leads from reading the code.

**Symptom:** A late P pick from just before a window's start never joined its event. One exception removed a window from
the queue for good. A client that polled with `updatedafter` could miss an event.

**Cause:** A pick queued fewer windows than read it. The error handler assumed that a retry must fail again.
`updated_time` was the start of the review, which can be minutes before its write.

**Fix:** A pick queues every window whose replay includes it. A failed window stays queued and is tried again after 10
minutes. `updated_time` is taken under the write lock. A query with
`updatedafter` waits for a write that is under way.

**Test:** `tests/catalog/review/test_past_state.py` and `tests/catalog/api/test_fdsn.py`.
