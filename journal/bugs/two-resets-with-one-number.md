# Resets before and after a restore had one number

**Found by:** the history tester (a model).

**Symptom:** The committee was reset and alerted. The server was then restored without that roster, and reset it again.
Both roots were epoch 1,000,000, so the first one's alerts stayed unverified and its event never reached the catalog (2
of 2 runs).

**Cause:** A restored server skipped roster versions, but numbered roots consecutively. A chain holds one appointed
epoch for each number.

**Fix:** Every root of a restored server skips a random 1,000 to 1,999 roots, whether the organizer or a revocation
caused it. Two restores from one roster that both reset the committee can still collide, 1 time in 1,000.

**Cost:** Up to 4 more bytes for each epoch number on the wire.

**Test:** `test_resets_before_and_after_a_restore_have_different_numbers`
