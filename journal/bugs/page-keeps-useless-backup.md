# The page kept a backup gateway that could not warn

- **Found by:** the clients tester (a model).
- **Symptom:** After its own gateway died, a page whose backup was chained to that gateway missed an M5.5 that another listed
  backup had.
- **Cause:** The page moved to another backup only after an error or silence.
- **Fix:** It also moves after 2.5 to 7.5 s of `can_warn: false`. The wait doubles with each move, up to about 5 minutes.
- **Cost:** While the whole network cannot warn, pages with several backups reconnect at those intervals.
- **Test:** `test_page_leaves_a_backup_that_cannot_warn`.
