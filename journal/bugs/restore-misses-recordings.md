# A restored catalog did not get the recordings again

- **Found by:** the testers of storage and of the operator's tools (models).
- **Symptom:** 0 of 7 recordings returned if the nodes restarted after the restore. After an interim empty catalog,
  nodes also reported a clone.
- **Cause:** The need to resend was only in memory, and only a lower upload count was taken for a restore. By reading, a
  restore also went unnoticed if only a recording had been uploaded since the backup.
- **Fix:** The files are marked as pending before the receipt is saved. A receipt has the time of its cursor, which is
  older after a restore and newer after a clone's upload. A recording counts as delivered once the cursor has advanced
  after it.
- **Cost:** Two small uploads for each recording.
- **Test:** `tests/node/test_waveforms.py` and `test_higher_cursor_is_a_restore_if_it_is_older_and_else_a_clone`.
