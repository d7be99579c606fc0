# A slow disk deleted the push sender's copy

- **Found by:** the clients tester (a model), with a file lease that delayed the first access by 6 s.
- **Symptom:** While the catalog was down, no device got an alarm, also after a further restart.
- **Cause:** A read's timeout, a lock and an I/O error all counted as a damaged file, which was deleted at the
  next write.
- **Fix:** The timeout only starts the download beside the read, and temporary errors are retried. Recipients
  that the file supplies after the catalog's first page get new indexes. A file is replaced only once the
  whole shard is in memory.
- **Cost:** If the catalog overtakes the file, the stored progress is void, so a message can repeat.
- **Test:** `test_slow_copy_is_kept_and_loaded_while_the_catalog_is_down`.
