# A gateway reported that it could not warn while most nodes were offline

- **Found by:** the mesh developer (a model), with 26 real nodes in a roster of 1,726.
- **Symptom:** `can_warn` stayed false for the 120 s of the run, and the silent test failed with "fewer than 4 nodes with a working sensor answered".
- **Cause:** A test asks 160 random nodes in 20 s, of which 2.4 were online on average, and the next test forgot them.
- **Fix:** A repeated request also goes to the last eight nodes that have answered any test. Each must answer again.
- **Cost:** Up to eight more datagrams a second while a test is incomplete.
- **Test:** `test_nodes_that_answered_earlier_tests_complete_a_quorum`.
