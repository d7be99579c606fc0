# Two noisy nodes suspended all alerts of up to ten nodes

- **Found by:** the core tester (a model).
- **Symptom:** two nodes 28 km away triggered every 9 s, and a town of nine nodes was warned after 3.5 s instead of 0.3 s.
- **Cause:** the gate against stolen keys that begin to chatter had no limit of time or position, and ordinary noise satisfied it.
- **Fix:** after the 0.85 s that a wave waits for witnesses, only its own nodes count, and those that repeat faster than a picker can.
- **Cost:** ten keys among 40 nodes that each send one random pick a second raised a false alert in 7 of 40 runs of `forged_picks`, against 6. At 0.3
  a second it was 3 both times.
- **Test:** `test_two_noisy_nodes_do_not_suspend_the_detection_of_a_wave_at_nine_others` in `tests/seismology/test_chatter.py`.
