# The catalog was healthy while it could decrypt no upload

**Found by:** the tester of the operator's tools (a model).

**Symptom:** After a key rotation on a laptop, only `roster.bin` was copied. Every upload got 403, and `/health` answered 200.

**Cause:** The missing key was only logged.

**Fix:** `/health` answers 503 and names `catalog.key` until that file has the roster's key.

**Test:** `test_health_fails_while_the_key_for_uploads_is_missing`.
