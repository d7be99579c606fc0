# A restarted node delivered a lower version (fixed for the nodes that store certificates)

- **Found by:** the stricter check of version order, in `tests/mesh/test_failover.py`.
- **Symptom:** A committee member had delivered an emergency version. After its restart, a peer sent it the lower regular one first, which it delivered.
- **Cause:** The delivery filter began empty.
- **Fix:** It begins with the versions of the stored certificates.
- **Still open:** Only signers and the nodes of the evidence store certificates. Another node can log a lower version after a restart, if a peer sends that
  first. Its siren keeps its own history of alarms and cancellations. Storing every version on every node was not tried.
- **Cost:** None.
- **Test:** `test_restarted_node_delivers_no_version_below_its_last_one`, whose second case is expected to fail.
