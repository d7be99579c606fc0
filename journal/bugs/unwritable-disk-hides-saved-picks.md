# A node that booted on a full or read-only disk uploaded nothing

- **Found by:** the storage tester (a model).
- **Symptom:** 0 of 20 intact picks were delivered.
- **Cause:** SQLite creates two files even to read a database in WAL mode.
- **Fix:** A log that cannot be opened or rebuilt is scanned into an in-memory database, which serves uploads and
  refuses new records. Its entry IDs are hashes of the content, so the cursor survives a reboot. The real log is
  retried.
- **Rejected:** SQLite's `immutable=1`, which ignores the write-ahead log and cannot read a damaged file.
- **Cost:** The log is in memory during the fault, and is uploaded once more when the fault begins and ends.
- **Test:** `test_every_pick_is_served_wherever_the_space_ends` and
  `test_unwritable_log_keeps_its_cursor_and_saves_again_after_the_recovery`.
