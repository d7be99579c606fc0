# A rollback was never checked or retried

**Found by:** the tester of the operator's tools (a model).

**Symptom:** When the previous release refused a setting that hosts had added, every node stopped while the status said
"reverted". After one failed restart, or if `node status` hung, the withdrawn release ran for good. A node that was
reinstalled by hand never upgraded again.

**Cause:** The agent reported success as soon as the restart command returned, and did not catch the timeout of the
status command. The catalog trusted its row over the release that the node reported.

**Fix:** A rollback succeeds only once the node runs. Otherwise the node returns to the release that it had, is named by
`rollout-status`, and tries again after a day or the next `roll-back`. Any node that reports an older release may
upgrade, unless its trial failed.

**Cost:** A rollback holds its lease for two more minutes. A node whose previous release cannot start keeps the
withdrawn one, and so keeps warning.

**Test:** `tests/upgrade/test_agent.py` and `tests/upgrade/test_rollout.py`.
