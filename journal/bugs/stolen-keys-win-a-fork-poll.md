# Stolen keys could win a fork poll during an upgrade

- **Found by:** the second tester of the mesh's fixes (a model), in virtual time.
- **Symptom:** Ten stolen keys, a past epoch's among them, outvoted nine upgraded nodes beside nine of an earlier release.
  Their forged alert was delivered.
- **Cause:** The poll compared the rival's votes with the node's own and with the unreported ones separately.
- **Fix:** It compares them with their sum.
- **Cost:** A real fork converges only once a branch has more upgraded followers than all other answering peers.
  Stolen keys that include three of a past epoch still win where they are most of the nodes that answer.
- **Test:** `test_keys_of_a_past_epoch_cannot_make_members_follow_a_longer_branch[28-9]`.
