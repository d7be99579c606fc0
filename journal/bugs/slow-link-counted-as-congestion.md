# A slow link counted as congestion, and delayed every failover

- **Found by:** the mesh developer (a model), while tracing [late failovers](failover-needs-several-timeouts.md).
- **Symptom:** With a round trip of 120 ms or more, an alert was late after a partition or the loss of three committee members.
- **Cause:** Everything above 50 ms counted as a queue. It was doubled in each timeout, and from 95 ms on a node was congested. It then stopped
  speculating, so the timeouts of the tiers ran one after another.
- **Fix:** As in LEDBAT, the lowest round trip of the last two to four minutes is the link's own. It lengthens a timeout once, and only the excess is
  load. Nothing changes for a node that has seen one round trip of 50 ms or less.
- **Cost:** A queue that never drains in that time counts as the link, up to 0.4 s. Without a fault, slow links with jitter carried up to 39% more
  datagrams (160 ± 40 ms, 3 runs). No such run had an emergency ballot.
- **Test:** `test_alert_is_in_time_without_the_committee_on_slow_links[180]`, which took 2.52 s before and 1.19 s after.

Each row has 16 runs of 30 nodes, half with either fault.

| Round trip, ms | Late before | Late after | Median before, s | Median after, s |
|--:|--:|--:|--:|--:|
| 80 | 0 | 0 | 0.60 | 0.71 |
| 120 | 6 | 0 | 1.43 | 0.80 |
| 160 | 15 | 3 | 2.40 | 1.25 |
| 300 | 16 | 15 | 3.94 | 2.60 |
