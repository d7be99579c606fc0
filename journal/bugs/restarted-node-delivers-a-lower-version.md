# A restarted node delivered a lower version

- **Found by:** the stricter check of version order, in `tests/mesh/test_failover.py`.
- **Symptom:** A committee member had delivered an emergency version. After its restart, a peer sent it the lower regular one first, which it delivered.
- **Cause:** The delivery filter began empty.
- **Fix:** It begins with the versions of the stored certificates.
- **Second fix:** Only signers and cited nodes store certificates, and in seed 2071000009 another node got an old version 0.1 s after its restart. A member
  that first gets a live version from before its own start now asks the sender for later ones, and delivers the highest after 0.24 s.
- **Third fix:** If that sender had only the lower version, the member still delivered it. The siren stores every warning that has alarmed it, and the node now passes those to the mesh at its start.
  The virtual hosts store the same, 0.2 s after the delivery.
- **Limit:** A node that was not alarmed, or has no siren, stores nothing, and can log a lower version. That version's area is smaller, so it sounds nothing. Storing it would add a synced write at every
  node to a quake's first second, which delayed alarms when it was last there.
- **Cost:** A member that starts during a live alert is warned 0.24 s later.
- **Test:** `test_restarted_node_delivers_no_version_below_its_last_one`, and
  `test_restarted_node_catches_up_before_it_delivers_a_delayed_version`.
