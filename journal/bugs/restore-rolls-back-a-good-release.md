# A restore rolled a good release back on every node

**Found by:** the tester of the operator's tools (a model).

**Symptom:** A backup was made while a rollout was stopped. The rollout was then repeated and completed. After a restore, every node
returned to its previous release, without a notice.

**Cause:** A restore paused only upgrades, although a withdrawal in a backup can be as outdated as a rollout.

**Fix:** The pause holds in both directions until `start-rollout` or `roll-back`, and `restore` says so. Withdrawals of releases before the
backup's rollout still apply.

**Cost:** A rollback that was under way needs `roll-back` again after a restore.

**Test:** `test_restore_pauses_a_rollback_that_may_have_been_ended_since`.
