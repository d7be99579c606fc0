# Two arcs of one P front got two IDs

- **Found by:** seed 3100000065 of the virtual campaign, and 2 of 24 partitions on home links.
- **Cause:** The far side of a partition sees the front as arcs, 20 to 35 km apart. Its cells fail over separately, so one arc is confirmed first, as a local source. The other then precedes that source's P wave, and was marked as a
  separate quake. One leader issued both IDs in one ballot, so consensus was not at fault.
- **Repair:** A wave is explained if one source fits its picks and those of a known quake, and reaches at least three unreachable sites earlier, which are a quarter or more of those that it passed without a pick.
- **Test:** `tests/seismology/test_unobserved_source.py`

| Replays of that test's classes, on new seeds | Before | After |
|---|--:|--:|
| One M5 with the nearest 50 or 70% of 80 nodes unreachable: a second ID | 8 of 600 | 0 of 600 |
| **The cost.** Two simultaneous M4.5, 30 km apart, with every second node unreachable: two IDs | 32 of 60 | 30 of 60 |

Without the cells' different delays, none of 240 replays had a second ID, which is why the detector's own benchmarks missed it. The rule does nothing while fewer than three sites are unreachable.
