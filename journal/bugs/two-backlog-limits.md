# The console and `node status` disagreed on a backlog

**Found by:** the author of the list of promises (a model), as a contradiction in the docs.

**Symptom:** With 11 to 20 undelivered entries, `node status` reported a problem and the console did not.

**Cause:** Each had its own limit.

**Fix:** Both use one constant, 10.

**Test:** `test_console_and_node_status_agree_on_a_backlog`
