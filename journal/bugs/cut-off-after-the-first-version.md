# A group that was cut off after the first version alarmed late

- **Found by:** the verdict on strong shaking, in seed 50404. A partition cut off 14 nodes between a silent first version and the one that widened the alarm. They issued their own 4.1 s later.
- **Cause:** A trace showed two. After any first version, reports asked for no acknowledgement, so nobody missed a replica for 2 s. And every node that had just received an alert counted as congested for
  about two seconds, which stretched its timeouts fivefold and stopped its speculation. A cut-off node gets no prompt answer that would undo that.
- **Rejected:** Acknowledging and monitoring every urgent level, which would add load exactly at a large quake's peak. It was not built.
- **Fix:** A sender of an urgent level probes one replica if no version follows in 0.4 s. A failover suspends the shedding of load for 3 s. The expected burst delays timeouts only for its 0.24 s.
- **Result:** The seed's group alerts 1.3 s after the cut. The class is 72 runs of 400 dense nodes in three M4.2 to M4.6 quakes, with one fault 0.08 to 0.3 s after the first version. The figures are the seconds
  from strong shaking to the alarm, as the 98th percentile of the nodes in the worst run.

  | Fault | Runs | Failed before | After | Before, s | After, s |
  |---|--:|--:|--:|--:|--:|
  | 3.5% cut off | 18 | 3 | 0 | 5.6 | 1.0 |
  | 10% or 30% cut off | 27 | 0 | 0 | 2.6 | 1.7 |
  | All aggregators killed | 9 | 3 | 0 | 5.9 | 1.8 |
  | All associators killed | 9 | 0 | 0 | 2.2 | 1.8 |
  | The committee killed | 9 | 0 | 0 | 1.6 | 1.1 |

- **Cost:** Under 0.5 probes for each node in a dense M6.5, and one to two timers. With all aggregators killed, the traffic rose from 79 to 144 datagrams a node.
- **Test:** `tests/mesh/test_widening.py`, and that seed.

Seed 86001134, a false alert after a new roster, passed once the detector was kept across rosters, and failed again when later changes shifted its timing. Keeping the detector
therefore did not remove its cause.
