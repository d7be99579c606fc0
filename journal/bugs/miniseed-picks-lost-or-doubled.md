# A miniSEED file's picks were lost or doubled

- **Found by:** the sensors tester (a model).
- **Symptom:** Repeated records gave 0 of 6 picks, and a restart gave 12.
- **Cause:** A segment with the same start replaced the queued one. Each boot drew new sequence numbers.
- **Fix:** Segments are sorted, and each time span is emitted once. A file's pick takes its sequence number from a hash
  of the trigger, so the catalog recognizes it.
- **Cost:** None.
- **Test:** `test_file_with_repeated_records_gives_each_sample_once` and
  `test_picks_of_a_file_have_the_same_sequences_at_each_boot`.
