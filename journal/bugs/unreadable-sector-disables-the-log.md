# One unreadable sector disabled the pick log for good

- **Found by:** the storage tester (a model).
- **Symptom:** 0 of 110 picks were delivered, and no new pick was saved, also after restarts.
- **Cause:** The salvage read a file in one call, which failed at the first EIO, and every open repeated it.
- **Fix:** A failed read is repeated by sector. A file with an unreadable sector stays quarantined, and is scanned again
  every 10 minutes, because the error may be transient.
- **Cost:** That scan continues until the file is readable or the host deletes it.
- **Test:** `test_unreadable_sector_costs_only_its_own_records_and_only_while_it_lasts`.
