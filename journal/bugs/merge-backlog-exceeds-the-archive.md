# A very long partition left duplicate IDs unmerged, and still links them late

- **Found by:** `benchmarks.consensus.merges`, seed 1.
- **Symptom:** With 2,500 duplicated quakes, receivers never got the link for 18%. The others took up to 153 s, against a
  limit of 60 s.
- **Cause:** The event archive evicted IDs beyond 4,096. Merges are rate-limited, so their duration grows with the backlog.
- **Fix:** None exists for every backlog. Each duplicate needs two signed versions of about 900 bytes at each receiver, so a link of 1 Mbit/s
  carries at most about 4,200 in 60 s, and a node's memory holds a bounded number of IDs. A larger archive or faster pacing only moves the
  limits, which are now about 400 and 4,096 quakes in one partition. The catalog links all IDs.
- **Tried:** With 250 duplicates on 24 nodes at 1 Mbit/s, the last link came after 31 s, and the busiest uplink was 74 to 90% full from 5 to 25 s. So bandwidth
  sets the pace, not timers. Sending each vote to three members instead of four let one member finish after 24 s instead of 26 s, but the last after 45 s,
  and was not kept. A larger archive was not tried.
- **Partial fix:** The archive now holds both IDs of 4,096 quakes, which is as many as a receiver remembers, so an unlinked ID is one that no receiver has.
  Doubling alone made it worse. With 144 quakes and a capacity scaled to 48, the latest 36 were linked, and at twice the capacity only the latest 19: merges of old quakes
  arrived last, and evicted recent unmerged IDs. Evicting the oldest quake instead links the latest 49 to 55. The delay remains. A disk store was not built, since
  receivers could not use further links.
- **Cost:** About 4 MB more memory, once a process has archived 8,192 IDs.
- **Test:** `tests/mesh/test_merge_backlog.py`. It covers the eviction; only the benchmark shows the delay.
