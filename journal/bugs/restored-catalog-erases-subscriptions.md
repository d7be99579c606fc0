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
