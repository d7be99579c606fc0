# The go-live report forgot a missed quake when its nodes stopped working

- **Found by:** the operator's tester (a model).
- **Symptom:** A quake under a remote node counted as missed, until that node went offline.
- **Cause:** Past quakes were judged by the nodes that work at the time of the report.
- **Fix:** Each is judged by the sensor nodes in the roster of its time, except those whose position is now flagged.
- **Cost:** The report rebuilds each roster version that has a reference quake.
- **Test:** `test_missed_quake_is_judged_by_the_nodes_of_its_time`.
- **After review:** A tester of the fix (a model) found that the first quake of a version fixed the positions for all, although a restored catalog
  amends them by time. Test: `test_missed_quake_is_judged_by_a_move_that_the_catalog_never_saw`.
