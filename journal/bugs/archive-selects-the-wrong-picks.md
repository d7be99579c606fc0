# The archive skipped old picks, and could remove an event's picks

**Found by:** the storage tester (a model). The race was a lead from reading the code.

**Symptom:** After one pick had been stored with the catalog's clock a year ahead, `archive` moved none of the later
picks. A pick that the review gave to an event during a run was archived all the same.

**Cause:** The scan ended at the first pick that was too new, although times of receipt need not increase. The deletion
did not check its selection again.

**Fix:** Every range of picks is searched. The deleting transaction verifies that its batch is unchanged, and otherwise
the batch is selected again. A day is archived no sooner than 15 minutes after its end.

**Cost:** Each run reads the whole table of picks once.

**Test:** The tests of a clock that was ahead, and of a pick that joins an event, in
`tests/catalog/test_maintenance.py`.
