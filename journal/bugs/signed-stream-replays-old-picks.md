# The signed stream showed picks after finish-upgrade

- **Found by:** the tools tester (a model).
- **Symptom:** Alerts from before the command were replayed with their evidence.
- **Cause:** Their signatures cover the picks, so they cannot be redacted.
- **Fix:** Signed streams no longer replay them once expired, or for a cancellation after 15 minutes.
- **Test:** `test_signed_stream_replays_no_expired_picks_after_the_upgrade`.
- **Cost:** A chained gateway that starts later lacks those events.
