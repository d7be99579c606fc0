# A rollback that named its target withdrew the good release

**Found by:** the operator's tester (a model), as a lead.

**Symptom:** During a bad rollout of 0.3.0, `roll-back 0.2.0` withdrew 0.2.0, and the rollout went on.

**Cause:** The argument is the release to leave, but reads like the one to return to.

**Fix:** A release older than the current rollout's needs confirmation, which names both meanings. It cannot be refused,
since a fault in an earlier release may be found during the next rollout.

**Cost:** A script that withdraws an older release needs `--yes`. No released version has the argument.

**Test:** `test_rollback_to_an_older_release_does_not_withdraw_it_unasked`
