# Peers kept the link key of an index's former owner

- **Found by:** the tester of the restore fixes (a model).
- **Symptom:** A node that enrolled after `network restore`, under an index that another node had used, had no peers and was not warned until they restarted.
- **Cause:** A new roster closed only the links of revoked members.
- **Fix:** It also closes those whose public key has changed.
- **Cost:** None.
- **Test:** `test_member_with_a_reused_index_is_warned_by_peers_that_knew_its_former_owner`.
