# Open: a gateway's restart loses an explanation that it has not yet pushed

- **Found by:** the tester who retested the outputs (a model), for ntfy and webhooks. The push case was found by reading.
- **Symptom:** A gateway stops after storing an explanation and before sending it. Push subscribers do not get it.
- **Cause:** The history file does not record what was sent. Push skips every stored explanation, because a repeat could
  undo a correction.
- **Fix:** None for push. ntfy and webhooks get the explanation after the restart.
- **Test:** `test_restarted_sender_sends_a_stored_explanation_that_was_never_sent`, expected to fail.
