# A late pick that completed the quorum was ignored, or the quake was then refuted

- **Found by:** the mesh tester (a model). The refutation showed in the test for it.
- **Symptom:** with four nodes at three sites, no alert followed if the second node of the shared site delivered its pick 20 s late. With a site of
  its own, the quake was detected, and then refuted as an impulse.
- **Cause:** a pick that joins its site's row adds no row, and only new rows started a search. The test for a backlog used the median delay, which one
  late pick does not change, and by then the shaking had decayed.
- **Fix:** a row that gains a node starts a search unless one is running. A wave that is confirmed over 2 s after its last pick counts as a backlog.
- **Related:** the mesh developer (a model) found that the last-resort search for a quorum among ten picks was skipped in a backlog, whose S picks exceeded that
  count. They are now left out (`test_late_healing_warns_a_network_with_a_marginal_quorum`).
- **Cost:** noise that is confirmed so late is left to the operator.
- **Test:** `test_late_pick_completes_the_quorum_and_the_decayed_quake_is_not_refuted` in `tests/seismology/test_detector.py`.
