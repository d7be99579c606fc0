# A withdrawn release stayed on nodes, or was installed again

**Found by:** the tester of the operator's tools (a model).

**Symptom:** Starting the rollout of a corrected release ended the rollback of the withdrawn one. A catalog that was
restored from a backup resumed a rollout that had been rolled back, and `roll-back` missed the nodes that had upgraded
since the backup.

**Cause:** The withdrawal was a flag of the current rollout, and applied only to nodes with a row in it. An agent that
stopped between switching its link and restarting the node also left the withdrawn release running.

**Fix:** Withdrawn releases have their own table. Any node that reports one returns to its previous release before it
may upgrade. A restore pauses the rollout in the same transaction and says so, and `roll-back RELEASE` withdraws a
release that the backup does not know. The agent completes an interrupted rollback. `rollout-status` counts the members
that still report a withdrawn release. The catalog's part needs no new agent.

**Cost:** After a restore, the operator must continue a rollout by hand.

**Test:** The tests of withdrawal and restore in `tests/upgrade/test_rollout.py`, and of an interrupted rollback in
`tests/upgrade/test_agent.py`.
