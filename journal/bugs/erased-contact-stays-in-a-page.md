# An erased contact could stay in the registry's file

**Found by:** `test_erased_contacts_leave_the_registry_file`, when another change altered the length of a row.

**Symptom:** One of 150 erased contacts was still in `members.sqlite`.

**Cause:** SQLite's `secure_delete` overwrites a deleted row, but not an earlier copy that rebalancing has left in the unused part of a page.

**Fix:** An erasure ends with `VACUUM`, which rewrites the file.

**Test:** That one, in `tests/administration/join/test_applications.py`.
