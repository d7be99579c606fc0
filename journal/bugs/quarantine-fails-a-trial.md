# A quarantine during a node's trial rolled a good release back

**Found by:** the tester of the operator's tools (a model), as a lead.

**Symptom:** The trial failed with "these checks fail: node", which withdrew the release if few nodes had passed.

**Cause:** `node status` reports a quarantine as a problem, and the trial requires every check that passed before.

**Fix:** If the agent's own reading of the roster shows a quarantine, it repeats the wait without that check.

**Test:** `test_quarantine_during_a_trial_is_no_failure_of_the_release`.
