# A restarted gateway posted a live version again

- **Found by:** the clients tester (a model).
- **Symptom:** After a restart within 30 s of an alert, webhooks got its version, and its CAP message, twice.
- **Cause:** Live versions bypassed the sent log, because a version that was sent as expired can prove live.
- **Fix:** The sent log records whether a version was sent live.
- **Cost:** None.
- **Test:** `test_restart_repeats_no_version_that_was_sent_live`.
