# Late, dead and booting sensors were witnesses against a quake

- **Found by:** the sensors and core testers (models).
- **Symptom:** Eight dead SeedLink feeds blocked an M6 that eight homes had picked, and feeds 3 s late delayed it by 3.7
  s. So did 16 nodes that had just booted.
- **Cause:** A node reported that it was sensing from its boot, with up to 8 s of delay, and for up to 80 s without
  samples. The detector waits 1.2 s.
- **Fix:** Each second, the node checks that its picker is armed, that samples arrived in the last 2.4 s, and that their
  mean delay is at most 1.2 s. It starts as no witness. A dead SeedLink feed is stalled once the longest possible record
  is 3 s overdue.
- **Tried and failed:** A moving mean of the delay. The backlog in the pipe at boot made prompt sensors late for over 6 s,
  so it is now the median of nine means of a second each.
- **Also failed:** Reporting a late node as having no sensor. A reviewer (a model) showed that a burst at 5 adjacent homes of
  14 sites then counted as most of the network, and alerted. Heartbeats and summaries now mark late nodes, which count in
  that rule and in the silent test (`tests/mesh/test_late_sensors.py`). Earlier releases ignore the mark.
- **Cost:** A late node's silence does not refute noise that spans over 1 km. `can_warn` comes 3 to 4 s later after a boot.
- **Then:** So that its pick counted, a late or faulty node was a witness for 30 s after it. It now stays marked as late.
  A search whose picks are mostly timely ignores the late sites that are not among them. Against mostly late picks, late
  sites that have picked in the last 30 s remain witnesses, since nothing else could refute a coda in a network of stations.
- **Test:** `tests/node/test_sensing.py`, `test_late_sensors_are_no_witnesses_after_their_own_picks` and
  `test_node_is_no_witness_from_its_first_heartbeat_until_its_picker_is_ready`.

## Late witnesses against late picks

`benchmarks.detection.late_stations` delays every station by 1.5 to 8 s, and has 30 to 90% of them pick noise in the 22 s before a source. On 60 seeds:

| The silence of a late station that has just picked counts | Quakes late or missed, of 60 | Median latency | Noise cases that alert, of 600 |
|---|--:|--:|--:|
| Against mostly late picks | 16 | 0.78 s | 184 |
| Only in the coda of a known quake | 15 | 0.38 s | 344 |

Both error rates were high. A late station without a pick was no witness at all, so the first four noise picks were "every live site". One with a pick was a
witness at once, although its next pick could be 8 s away.

Against mostly late picks, a late site now counts as live once its delay has passed, whether or not it has picked. The delay is that of its last pick. Until it has one, the sites get delays
spread evenly over 1.2 to 8 s, so that the share of witnesses grows as the share of received picks would. To the model that is a fragment, which it knows. The age of such a wave counts
from the receipt of its picks, since their updates are as late. On 20 seeds from 100, with two sources each:

| Variant | Noise cases that alert, of 40 | Quakes late or missed, of 20 | Median latency |
|---|--:|--:|--:|
| Before | 9 | 2 | 0.27 s |
| Every late site is live, and silent until its own horizon | 0 | 6 | 0.85 s |
| The same, with 8 s for every unknown delay | 2 | 6 | 0.83 s |
| Live once its delay has passed, with 8 s for every unknown delay | 10 | 1 | 0.07 s |
| Live once its delay has passed, with spread delays | 3 | 0 | 0.09 s |
| **And the age counts from the receipt (kept)** | 2 | 0 | 0.10 s |
| And a horizon for each site | 2 | 0 | 0.10 s |

On 30 other seeds, the age alone took the false alerts from 6 to 2 of 60, and the median latency from 0.07 to 0.21 s. A horizon for each site, the obvious design, made quakes late: the
features count a site that cannot have reported yet among those that did not pick. The test is `tests/seismology/test_late_stations.py`.
