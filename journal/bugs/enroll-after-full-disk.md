# Enrollment could not be repeated after a full disk

**Found by:** the tester of the operator's tools (a model)

**Symptom:** A traceback, and then always an invalid `member.key`.

**Cause:** The key file was created before it was written. An error of `write` names no file, so it was not reported as
one of the disk.

**Fix:** Keys are staged and renamed under a lock of their directory. Every command reports a disk error with exit
status 2. The catalog's developer (a model) noticed that a kill left staged files for good; the next replacement of the
same path now deletes them.

**Cost:** None known.

**Test:** `test_failed_write_leaves_no_key_file`, `tests/formats/test_atomic_file.py`, and
`tests/administration/test_interruptions.py`, which interrupts the command at every fsync and rename, as a kill and as a
full disk
