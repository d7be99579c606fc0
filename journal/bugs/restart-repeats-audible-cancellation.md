# Each restart repeated an audible ntfy cancellation

- **Found by:** the connectors tester (a model).
- **Symptom:** With a cache of one minute, a restarted gateway sent the cancellation again.
- **Cause:** Only the cache shows what was sent.
- **Fix:** A past cancellation whose alarm is no longer cached is sent silently. It cannot be omitted, since it may
  never have been sent. A gateway also stores what it has sent, and so repeats nothing.
- **Open:** A gateway that has lost its sent log, and finds an empty cache, cannot tell a sent cancellation from an unsent one, and
  repeats it silently.
- **Test:** `test_restored_cancellation_that_the_cache_has_lost_is_silent`,
  `test_restart_repeats_no_cancellation_that_the_cache_has_lost` (expected to fail without the sent log).
