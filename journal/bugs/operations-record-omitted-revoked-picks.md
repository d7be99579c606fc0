# The operations campaign called a revoked node's picks invented

- **Found by:** the operations campaign, `mixed` with seed 9412 at 4009c3f.
- **Symptom:** Eight `invented_evidence` violations. The first cited a pick that a node made 6 s after its revocation began, on the side of a
  partition that had no new roster.
- **Cause:** The campaign, not the product. `build_history` dropped each pick that a node made after its revocation unless the catalog had verified
  it, so that `durable` would not miss it. The check of the evidence reads the same list.
- **Reproduction:** The records of that trial are lost, and its first operation did not repeat the citation, because the keys and the timing vary. A
  trial that cuts off 12 nodes, revokes one of them and plays the quakes under it gave 15 such violations. Every pick that the revoked node made
  afterwards was in its log and in the catalog (`no_discarded_pick`, 3 of 3).
- **Fix:** The history has every logged pick. An unverified record counts as the catalog's copy only for a pick made after the revocation. `durable`
  therefore replaces `no_discarded_pick`, and also compares those records' times and amplitudes. In the same trial, 12 versions then cited the revoked
  node's later picks, and `quorum` and `durable` passed.
- **Test:** `test_pick_after_a_revocation_is_no_invented_evidence` and `test_unverified_record_suffices_only_for_a_pick_after_the_revocation`.
