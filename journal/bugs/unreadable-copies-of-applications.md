# On a replacement server with another user ID, a restore recovered no application

**Found by:** the second tester of the operator's tools (a model).

**Symptom:** `restore` exited 0 and `applications` was empty. Only the registrar's log said that the copies were unreadable. The files were intact.

**Cause:** The manual changed the owner of the directory only, and no command compared the two disks.

**Fix:** The steps change the owner of the files too. `restore` names each unreadable copy, and `applications` counts the copies that the registry lacks until they are restored.

**Test:** `test_copies_that_a_restore_could_not_read_are_reported_until_they_are_restored` in `tests/administration/join/test_copies.py`.
