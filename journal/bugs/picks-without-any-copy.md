# Picks of which no copy remains

- **Found by:** the fault campaigns, whose checkers compare saved and cited picks with the catalog.
- **Symptom:** A saved pick is missing if its node's disk was destroyed before the upload, or if the disk was wiped after
  the upload and the catalog was then restored from an older backup. An alert can also cite a pick whose write a power cut
  interrupted.
- **Cause:** A saved pick has two copies at most, on its node and in the catalog. In the first two cases, all are destroyed.
- **Why no fix exists:** A node must save picks while it reaches nobody. Its disk is then the only place that has ever held
  them, and no protocol can recover them without it. Copies on peers would shorten the exposure of a connected node, but
  not that one. A catalog's loss is bounded by its backups, or prevented by a synchronous PostgreSQL standby.
- **The cited pick** was never acknowledged, so it was not saved. Its signed content stays in the certificate's evidence.
  Sending only after the fsync would let a hung disk delay the alert ([the measurements](../send-during-fsync.md)).
- **What was fixed:** Wherever a readable copy exists, it is delivered: [after damage](salvage-deletes-the-wal.md),
  [beside a bad sector](unreadable-sector-disables-the-log.md), [from an unwritable disk](unwritable-disk-hides-saved-picks.md)
  and [over a slow link](slow-uplink-blocks-backlog.md).
- **Test:** `test_node_killed_at_every_line` and `test_node_returns_with_an_old_and_then_an_empty_disk` cover the picks that
  do have a copy.
