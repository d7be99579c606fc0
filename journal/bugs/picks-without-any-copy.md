# Picks of which no copy remains

- **Found by:** the fault campaigns, whose checkers compare saved and cited picks with the catalog.
- **Symptom:** A saved pick is missing if its node's disk was destroyed before the upload, or if the disk was wiped after
  the upload and the catalog was then restored from an older backup. An alert can also cite a pick whose write a power cut
  interrupted.
- **Cause:** A saved pick had two copies at most, on its node and in the catalog. In the first two cases, all are destroyed.
- **Fix:** The aggregators [keep and upload copies](../pick-copies.md), also of a pick that its node never saved.
- **What cannot be fixed:** A node must save picks while it reaches nobody. Its disk is then the only place that has ever held
  them, and no protocol can recover them without it. Sending only after the fsync would let a hung disk delay the alert
  ([the measurements](../send-during-fsync.md)).
- **Earlier fixes:** Wherever a readable copy exists, it is delivered: [after damage](salvage-deletes-the-wal.md),
  [beside a bad sector](unreadable-sector-disables-the-log.md), [from an unwritable disk](unwritable-disk-hides-saved-picks.md)
  and [over a slow link](slow-uplink-blocks-backlog.md).
- **Test:** `test_saved_pick_survives_the_loss_of_its_disk_while_the_catalog_is_down`, `test_node_killed_at_every_line` and
  `test_node_returns_with_an_old_and_then_an_empty_disk`.
