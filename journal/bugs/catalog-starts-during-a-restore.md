# A catalog that started during a restore erased the restored data

**Found by:** the tester of the operator's tools (a model).

**Symptom:** `restore` exited 0 and `/health` was 200, but the catalog and its next backup had no picks.

**Cause:** `restore` checked that the SQLite file was empty, and later renamed its copy over it without a lock. The catalog had opened the
empty file in between, and its write-ahead log stayed beside the new one.

**Fix:** `restore` locks the data directory from its check to the rename, and every process takes that lock to open an empty database. On
PostgreSQL, the check is now in the transaction that copies.

**Test:** `test_catalog_that_starts_during_a_restore_gets_the_restored_data`.
