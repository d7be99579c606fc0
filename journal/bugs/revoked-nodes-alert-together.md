# Revoked nodes alerted among themselves

- **Found by:** the tools tester (a model).
- **Symptom:** Four revoked nodes kept issuing alerts to each other, under their own event IDs.
- **Cause:** A revoked node cannot download the roster that revokes it, so it takes its exclusion for a partition.
- **Fix:** Once a catalog receipt says that it is revoked, it reports no picks to the mesh. It still saves and uploads them.
- **Follow-up:** A restart forgot the revocation until the next receipt: for good, if the catalog was unreachable. The node now
  applies the receipt that its log has stored, and checks it with an upload at once.
- **Cost:** None measured.
- **Test:** `tests/node/test_revoked_nodes.py`
