# A restarted node delivered a lower version (fixed in part)

- **Found by:** the stricter check of version order, in `tests/mesh/test_failover.py`.
- **Symptom:** A committee member had delivered an emergency version. After its restart, a peer sent it the lower regular one first, which it delivered.
- **Cause:** The delivery filter began empty.
- **Fix:** It begins with the versions of the stored certificates.
- **Second fix:** Only signers and cited nodes store certificates, and in seed 2071000009 another node got an old version 0.1 s after its restart. A member
  that first gets a live version from before its own start now asks the sender for later ones, and delivers the highest after 0.24 s.
- **Still open:** If that sender has only the lower version, or its answer is late, the member delivers it. Its siren keeps its own history of alarms and
  cancellations. To exclude this, every node would have to write each version before it delivers it, so a slow disk would delay sirens.
- **Cost:** A member that starts during a live alert is warned 0.24 s later.
- **Test:** `test_restarted_node_delivers_no_version_below_its_last_one`, whose second case is expected to fail, and
  `test_restarted_node_catches_up_before_it_delivers_a_delayed_version`.

**Later:** Sirens, gateways and clients merge what the mesh delivers with their stored state, and act on no lower version. Only a node's log can still show one. See [one warning state](../warning-state.md).
