# A restored or empty catalog made the senders erase their subscriptions

- **Found by:** the operator tester and the second clients tester (a model), on real processes.
- **Symptom:** After a reboot without the catalog's disk, no phone got a push, while the gateway said that it
  could warn. A restored backup erased later subscriptions and undid moves, although two senders held each.
- **Cause:** A sender took the catalog's list for the truth whenever its cursor was unknown, and kept no
  cursor across restarts.
- **Fix:** A change's token now has its time and the log's lineage, so the catalog can tell a cursor that is
  merely too old from one of a lost history. For the latter, a sender first uploads its copies, and the
  catalog takes each unless it has changed since the cursor's time. The cursor is stored with the copy. A
  catalog that has never recorded a change deletes nothing, which covers copies without a cursor and slow
  disks.
- **Rejected:** A modification time in each subscription would record every resident's last visit. Keeping all
  unlisted subscriptions would bring back those that were turned off while a sender was down.
- **Cost:** Tokens have 28 digits instead of 16, with no migration. A subscription that was turned off after
  the backup returns until its push service reports it gone. The upload was not timed for a city.
- **Test:** `tests/gateway/test_push_recovery.py`.
  `test_refresh_downloads_only_changes_while_the_catalog_knows_them` had asserted the loss, and now expects
  the subscription.

**Second fix.** A tester (a model) let the sender with the older copy offer first. The catalog took that upload for a resident's later change, and refused the newer
copy. A returned copy's change now carries the time of its sender's cursor: `test_newer_of_two_copies_wins_in_either_order`. The first copy still wins if 100,000
further changes have passed before the second arrives. The same tester found that a 401 was reported as an outage of the catalog:
`test_refusal_by_the_catalog_is_not_reported_as_its_outage`.

**Third fix.** If the newer copy equalled the backup, nothing was recorded, and an older copy could follow. Recording every equal row would flood the log, so an
upload records one for each ID prefix of three digits, and an older copy replaces no row of such a prefix. With a manual `shard_count` that is no power of two,
two shards share a prefix at their border, where a stale shard can then lose a move.
