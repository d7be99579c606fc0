# Open: a very long partition leaves duplicate IDs unmerged

- **Found by:** `benchmarks.consensus.merges`, seed 1.
- **Symptom:** With 2,500 duplicated quakes, receivers never got the link for 18%. The others took up to 153 s, against a
  limit of 60 s.
- **Cause:** The event archive evicted IDs beyond 4,096. Merges are rate-limited, so their duration grows with the backlog.
- **Fix:** None exists for every backlog. Each duplicate needs two signed versions of about 900 bytes at each receiver, so a link of 1 Mbit/s
  carries at most about 4,200 in 60 s, and a node's memory holds a bounded number of IDs. A larger archive or faster pacing only moves the
  limits, which are now about 400 and 2,048 quakes in one partition. The catalog links all IDs.
- **Tried:** With 250 duplicates on 24 nodes at 1 Mbit/s, the last link came after 31 s, and the busiest uplink was 74 to 90% full from 5 to 25 s. So bandwidth
  sets the pace, not timers. Sending each vote to three members instead of four let one member finish after 24 s instead of 26 s, but the last after 45 s,
  and was not kept.
- **Tried, and reverted:** An archive of twice the size. With 2,500 quakes on 64 nodes, 18% of the links still never came, exactly as before, and the last took 253 s. A scaled test
  had suggested a gain, but it left the receivers' own table of 4,096 IDs unscaled, which is the likely limit. A disk store of the archive was not built for that reason:
  every kind of receiver would need an unbounded one too.
- **Kept:** The archive evicts the oldest quake, not the earliest arrival. With 144 quakes and a capacity of 96, only the latest 19 were all linked, because merges of old quakes
  evicted recent unmerged IDs. Now at least the latest 48 are.
- **Test:** `tests/mesh/test_merge_backlog.py`, of which one is expected to fail. Only the benchmark shows the delay.
