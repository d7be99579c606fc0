# The mode was reported before it was published

**Found by:** the tester of the operator's tools (a model)

**Symptom:** `network mode` said "Live mode" while every member was in shadow mode.

**Cause:** It read the registry.

**Fix:** It reads the roster, and names a pending switch.

**Cost:** None known.

**Test:** `test_mode_is_that_of_the_published_roster`
