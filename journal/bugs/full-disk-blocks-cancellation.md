# A full disk blocked cancellations and backups

**Found by:** the tester of the operator's tools (a model)

**Symptom:** With the server's disk full, `cancel` sent nothing, and `network backup` to another disk failed.

**Cause:** Both had to write the history first.

**Fix:** Orders, explanations and backups go ahead, and print that the history lacks them.

**Cost:** Such an action is not in `network history`.

**Test:** `tests/administration/test_full_disk.py`
