# Stolen keys can win a fork poll during an upgrade

**Found by:** the second tester of the mesh's fixes (a model), in virtual time

**Symptom:** Ten stolen keys, a past epoch's among them, outvoted nine upgraded nodes beside nine of an earlier release.
Their forged alert was delivered.

**Cause:** The poll compares the rival's votes with the node's own and with the unreported ones separately.

**Still open:** No fix was tried. Comparing with their sum would delay the repair of a real fork until more nodes are
upgraded.

**Test:** `test_keys_of_a_past_epoch_cannot_make_members_follow_a_longer_branch[28-9]`, expected to fail
