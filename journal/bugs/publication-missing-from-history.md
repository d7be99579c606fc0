# A failed publication was served but not logged

**Found by:** the tester of the operator's tools (a model)

**Symptom:** With 4 KiB free, `publish` exited 2, the catalog served the new roster, and `history` lacked it.

**Cause:** The roster was replaced before the registry's first write.

**Fix:** The registry's statements come first, so a full disk fails before the roster changes. After a kill between the
rename and the commit, the next transaction logs the publication.

**Cost:** Such an entry has `(interrupted)` in place of a login name. Verifying the roster in every transaction cost the
registrar 18 ms instead of 1.5 ms a request at 38,000 members (load average 35), so it is now cached.

**Test:** `tests/administration/test_interruptions.py`, which interrupts the command at every fsync and rename, as a
kill and as a full disk
