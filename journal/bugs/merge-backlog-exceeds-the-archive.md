# Open: a very long partition leaves duplicate IDs unmerged

- **Found by:** `benchmarks.consensus.merges`, seed 1.
- **Symptom:** With 2,500 duplicated quakes, receivers never got the link for 18%. The others took up to 153 s, against a
  limit of 60 s.
- **Cause:** The event archive evicts IDs beyond 4,096. Merges are rate-limited, so their duration grows with the backlog.
- **Fix:** None tried.
- **Test:** `tests/mesh/test_merge_backlog.py`, expected to fail. It has 30 quakes and an archive of 8 IDs, and passes with
  the real capacity. It covers the eviction; only the benchmark shows the delay.
