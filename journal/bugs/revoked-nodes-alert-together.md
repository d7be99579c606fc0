# Revoked nodes alerted among themselves

- **Found by:** the tools tester (a model).
- **Symptom:** Four revoked nodes kept issuing alerts to each other, under their own event IDs.
- **Cause:** A revoked node cannot download the roster that revokes it, so it takes its exclusion for a partition.
- **Fix:** Once a catalog receipt says that it is revoked, it reports no picks to the mesh. It still saves and uploads them.
- **Cost:** None measured. After a restart, it reports picks until its first receipt.
- **Test:** `tests/node/test_revoked_nodes.py`
