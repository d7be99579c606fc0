# An edited publication interval applied only to the health check

**Found by:** the operator's tester (a model).

**Symptom:** After `publication_interval_s` was lowered from 600 to 5, a change still waited 600 s, and `/health`
answered 503 with nothing in the log.

**Cause:** The fix that reloads `network.toml` left the publisher with its first value.

**Fix:** The wait rereads the settings every 2 s.

**Cost:** One read of that file every 2 s, as between publications.

**Test:** `test_shortened_publication_interval_applies_without_a_restart`
