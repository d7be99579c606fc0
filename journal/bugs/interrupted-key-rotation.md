# An interrupted key rotation left no restorable backup

**Found by:** the tester of the operator's tools (a model)

**Symptom:** After SIGHUP or a full disk near the end of `rotate-key`, the key was rotated, but the new backup held the
retired key.

**Cause:** The command wrote the old key to the backup's path, rotated, and only then overwrote the backup.

**Fix:** The first backup holds both keys, and `restore` selects the one that the newest roster names. Unused codes are
cancelled in an earlier transaction, because a kill also rolled their cancellation back. Not chosen: a backup with the
new key alone, which is useless if the rotation never commits.

**Cost:** An interrupted rotation's backup also holds the retired key.

**Test:** `tests/administration/test_interruptions.py`, which interrupts the command at every fsync and rename, as a
kill and as a full disk

**After review:** The tester of this fix (a model) found that a rotation which then failed had cancelled the codes
silently. Pending changes are now published first (`test_rotation_that_cannot_publish_keeps_the_codes`).
