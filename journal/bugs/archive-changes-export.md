# Archiving changed a past event's export

- **Found by:** the operator's tester (a model).
- **Symptom:** After `catalog archive`, `picks.csv` lacked the noise history from which the detector learns each site's rate:
  44 rows became 38.
- **Cause:** Only the picks associated with an event stayed in the database.
- **Fix:** Picks from 10 minutes before an event's origin to 70 s after it stay. The interrupted-command tests now date their
  picks before that period.
- **Cost:** The database keeps about 11 minutes of picks for each event.
- **Test:** `test_archive_does_not_change_the_export_of_an_event`.
- **Limit:** Picks that an earlier release archived stay in its files.
