# A restarted subscriber sounded a live alarm again

- **Found by:** the independent check (a model).
- **Symptom:** After a restart within a warning, `subscribe` repeated the live version with `sound`. It also
  gave no `cancel` if the cancellation's area omitted its position.
- **Cause:** The state file had the reported versions, but not the alarm.
- **Fix:** The alarm is stored once the caller asks for the next alert, and so has handled this one. A kill
  before that repeats it.
- **Cost:** A second write for each alarm. Two programs that share a state file, against the manual, can now
  take each other's alarm for their own.
- **Still open:** A kill before the first write loses the later cancellation, unless `--resume` is set. Only
  delaying the alarm until the write has ended would avoid that:
  `test_client_that_dies_before_its_write_gets_the_cancellation` is an expected failure.
- **Test:** `test_restarted_client_sounds_once_and_cancels_where_it_sounded`.
