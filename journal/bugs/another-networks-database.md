# The catalog served another network's database

**Found by:** the tester of the operator's tools (a model).

**Symptom:** After a new network was created in the same directory, nodes that had never run had picks and counted as
working.

**Cause:** Rows are keyed by node index, and nothing compared the database with the roster.

**Fix:** Start-up, `restore` and the commands that name nodes compare the network's first key with that of a stored
roster. A database of 0.2.0 without any event has none, and is accepted.

**Test:** The test of another network's data in `tests/catalog/test_maintenance.py`.
