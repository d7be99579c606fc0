# A reboot of the server delayed a pending revocation by a whole interval

**Found by:** the second tester of the operator's tools (a model).

**Symptom:** The registrar started before the catalog, its publication failed, and every pending change waited another `publication_interval_s`.

**Cause:** A failure counted as a publication.

**Fix:** It is retried after 10 s.

**Test:** `test_failed_publication_is_retried_before_the_next_interval` in `tests/administration/test_monitoring.py`.
