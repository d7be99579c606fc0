# A flagged station broke backup and restore on PostgreSQL

**Found by:** the storage tester (a model).

**Symptom:** Once the review had flagged any station, `catalog backup` from PostgreSQL and `catalog restore` into it
exited 2 with a syntax error.

**Cause:** `insert_rows` built its statement from unquoted names, and one column of `station_findings` is named `check`.
No test had a row in that table.

**Fix:** The dialect quotes every column name.

**Test:** `tests/catalog/test_maintenance.py` puts a row in every table of the schema, so also in future ones, and moves
the catalog from SQLite to PostgreSQL and back.
