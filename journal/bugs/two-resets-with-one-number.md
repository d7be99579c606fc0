# Resets before and after a restore had one number

**Found by:** the history tester (a model).

**Symptom:** The committee was reset and alerted. The server was then restored without that roster, and reset it again.
Both roots were epoch 1,000,000, so the first one's alerts stayed unverified and its event never reached the catalog (2
of 2 runs).

**Cause:** A restored server skipped roster versions, but numbered roots consecutively. A chain holds one appointed
epoch for each number.

**Fix:** Every root of a restored server skips a random 1,000 to 1,999 roots, whether the organizer or a revocation
caused it. Two restores from one roster could still collide, 1 time in 1,000, and half of the time the later root had the lower
number, so members of the earlier one ignored it. The root's index is now also at least the Unix time. Identifying roots by a hash was not built,
because members also need their order.

**Cost:** Epoch numbers take 9 bytes on the wire after such a reset. A server whose clock is behind that of the previous restore has the old odds.

**Test:** `test_resets_before_and_after_a_restore_have_different_numbers` and `test_reset_after_a_second_restore_outranks_that_after_the_first`
