# After a planned switchover, the catalog stayed on the read-only host

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** It served stale data, accepted a revoked token, and could not commit.
- **Cause:** libpq checks `target_session_attrs` only when it connects.
- **Fix:** A connection whose server reports `default_transaction_read_only` closes itself, which replaces the pool. That takes no further round trip, and needs PostgreSQL 14.
- **Cost:** The first request after the switchover gets 503.
- **Test:** `test_catalog_leaves_a_primary_that_has_become_read_only`.
