# A failed trial ended its lease before the node ran again

**Found by:** the second tester of the operator's tools (a model), in an unattended rollout.

**Symptom:** Two committee members restarted 1.6 s apart, and an M5 then sounded no siren within 5 s.

**Cause:** The agent reported as soon as the restart command returned. The report ends the lease, and stops the rollout, so the node's stand-in got its own lease for a rollback.

**Fix:** Every rollback waits until the node runs. If it never does, the original failure is still reported.

**Test:** `test_failed_trial_keeps_its_lease_until_the_node_runs_again` in `tests/upgrade/test_agent.py`.
