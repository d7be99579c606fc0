# `roll-back 0.3` withdrew nothing

- **Found by:** the operator's tester (a model).
- **Symptom:** It exited 0, and the rollout of 0.3.0 went on.
- **Cause:** The confirmation compared versions, and the withdrawal compared strings. The status hid a withdrawn release that
  no member ran.
- **Fix:** Withdrawals compare versions, and the status lists any after the current release, so that a mistyped one shows.
- **Cost:** None.
- **Test:** `test_another_spelling_of_a_version_withdraws_it_until_its_next_rollout` and
  `test_rollback_names_a_withdrawn_release_that_no_member_runs`.
