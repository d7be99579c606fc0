# A returning node could miss a live alert

**Found by:** the mesh and core testers (models).

**Symptom:** A node that was alone in its cell, or that dropped out after a silent first version, caught up only at its
next heartbeat. That was often after the alert had expired.

**Cause:** Only a cell's own aggregators sent digests, and only to suspects. An update asked for no acknowledgement, so
its loss raised no suspicion.

**Fix:** Live updates are acknowledged. Aggregators send digests to each member that has not answered since its last
version, and once more when it has. Associators do the same for whole cells. Neither depends on suspicions, which a
pause discards, nor on the load.

**Tried or rejected:** Digests that ended at a cell's first answer left 2 to 4 of about 18 returning nodes unwarned in
three runs with real processes. Load was blamed twice, wrongly: a trace showed that the nodes had answered another
message first.

The stricter checker then found, with seed 51759, that the repair to a suspect was not acknowledged, so one lost
datagram ended it. A live alert is now always repaired reliably.

**Cost:** One acknowledgement for each live update and node.

**Test:** The last three tests of `tests/mesh/test_partial_connectivity.py`.
