# Revoked nodes alerted among themselves

- **Found by:** the tools tester (a model).
- **Symptom:** Four revoked nodes kept issuing alerts to each other, under their own event IDs.
- **Cause:** A revoked node cannot download the roster that revokes it, so it takes its exclusion for a partition.
- **Fix:** Once a catalog receipt says that it is revoked, it reports no picks to the mesh. It still saves and uploads them.
- **Follow-up:** A restart forgot the revocation until the next receipt: for good, if the catalog was unreachable. The node now
  applies the receipt that its log has stored, and checks it with an upload at once.
- **Follow-up:** Without catalog contact, 13 revoked nodes of 400 alarmed each other falsely (seed 3086000208). Peers now answer a revoked key with its signed
  revocation. A signature for each member was tried first and dropped: 512 of them would have added up to 35 kB to every roster download. One signature now covers 128 indexes.
- **Cost:** Up to 0.5 kB in the roster. A node that learns it only from peers asks again after each restart. A replayed datagram can direct 16 notices of up to 1.3 kB, and then two a second, at any address.
- **Test:** `tests/node/test_revoked_nodes.py` and `test_revoked_nodes_without_a_catalog_do_not_alert_among_themselves`
