# Three known losses of picks and measurements

- **Found by:** earlier fault campaigns and testers (models), as documented limits.

| Loss | Cause | Fix | Cost |
|---|---|---|---|
| A catalog that was lost without a recent backup lost the picks that were over seven days old. | Nodes deleted by age alone. | A receipt has the time of the latest `catalog backup`. A node keeps later entries for 90 days. | Without such backups, the log is 13 times as long, and each boot verifies it. |
| The most shaken nodes lost their measurements with their power. | Those were written 26 s after the pick. | From 0.5 m/s² on, they are also written with each save of the recording. The catalog keeps the longest. | A few more entries and syncs for each such pick. Without an alert, they still wait. |
| A node with a failed disk and no aggregator lost its picks at a restart. | Only saved picks were uploaded. | Waiting picks go to the catalog as copies, 32 in each upload. | None counts as saved. |

- **What cannot be fixed:** A pick that no second machine has received, and that its own disk does not keep, exists nowhere. A revoked key may be stolen, and can sign any date.
- **Tests:** `test_remaining_losses.py`, which has the expected failures too, `test_entries_that_no_backup_has_outlast_the_retention`, `test_only_strong_shaking_is_saved_before_its_updates_end` and `test_longest_measurements_of_a_pick_are_kept`.
- **Adapted tests:** The two tests of expiry give their receipts a backup time. `test_running_node_logs_the_measurements_of_its_pick` allows several entries for one pick.

**A test that this made flaky:** `test_every_saved_pick_is_catalogued_once` expected exactly the written picks, and failed in one of two full runs with 17 more. A node that stops on a failed disk may now have uploaded picks that it never wrote. The test
still requires every written pick exactly once, and allows only such emitted picks besides.
