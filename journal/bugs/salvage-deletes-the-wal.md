# The recovery of a pick log destroyed intact picks

- **Found by:** the storage tester (a model).
- **Symptom:** After a kill and one inverted byte in the write-ahead log, 103 of 427 saved picks reached the catalog.
- **Cause:** SQLite ignores every transaction after a damaged page. Closing the connection then copied the earlier pages
  over the database and deleted the write-ahead log, before the salvage had read it. Even a successful open overwrote
  those transactions while their only copy was in memory.
- **Fix:** After an unclean stop, the intact frames of both files are synced to `picks.sqlite-frames` before SQLite
  opens anything, and that file is deleted only after the log has them. A log that fails while open is renamed before it
  is closed. The scan also follows overflow pages: no snapshot over 4 kB had ever been salvaged.
- **Rejected:** Checking the log through a read-only connection first. That would depend on which files SQLite deletes
  or rewrites in each damaged state.
- **Cost:** One scan and one synced copy of the records at each boot after a crash.
- **Test:** `tests/node/test_log_salvage.py` resumes four kinds of damage from the files as of every executed line, and
  at 20 limits of the file size.
