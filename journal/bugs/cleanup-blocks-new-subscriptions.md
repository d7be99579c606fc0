# New push subscribers waited for the deletion of gone ones

- **Found by:** the second clients tester (a model) (3 of 3).
- **Symptom:** After an alarm to 2,000 gone devices, a new subscriber missed a second quake 30 s later.
- **Cause:** Deletions ran one by one inside the only refresh loop. A full download blocked it in the same
  way.
- **Fix:** Deletions have their own task, and skip what the other sender has deleted. A download applies the
  catalog's changes every second.
- **Cost:** None.
- **Test:** `test_deletion_of_gone_subscriptions_holds_up_no_new_one` and
  `test_download_holds_up_no_new_subscription`.
