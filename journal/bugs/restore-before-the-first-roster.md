# A backup could not be restored before the first roster

**Found by:** the tester of the operator's tools (a model)

**Symptom:** `--roster` was required, and no member had one.

**Cause:** The case was not provided for.

**Fix:** `restore --no-roster`. Simply omitting `--roster` stays an error: the first backup knows no member to ask, so a
forgotten option would reuse every index.

**Cost:** None known.

**Test:** `test_backup_is_restored_before_the_first_roster`
