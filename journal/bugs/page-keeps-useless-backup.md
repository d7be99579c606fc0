# The page kept a backup gateway that could not warn

- **Found by:** the clients tester (a model).
- **Symptom:** After its own gateway died, a page whose backup was chained to that gateway missed an M5.5 that another listed
  backup had.
- **Cause:** The page moved to another backup only after an error or silence.
- **Tried:** Moving after about 5 s of `can_warn: false`, with a doubling wait. A tester of that fix (a model) showed that the page then left a
  backup that was about to recover for one that never would, and missed the next alarm.
- **Fix:** The page keeps its stream, asks a random other backup with a HEAD request, and moves only if that can warn.
- **Cost:** While the whole network cannot warn, a page with several backups makes up to a request a minute, and more at first.
- **Limit:** A gateway of release 0.2 does not send the header that shows it.
- **Test:** `test_page_leaves_a_backup_that_cannot_warn` and `test_page_keeps_its_backup_while_no_other_can_warn`.
