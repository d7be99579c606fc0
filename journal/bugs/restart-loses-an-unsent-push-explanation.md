# A gateway's restart lost an explanation that it had not yet pushed

- **Found by:** the tester who retested the outputs (a model), for ntfy and webhooks. The push case was found by reading.
- **Symptom:** A gateway stopped after storing an explanation and before sending it. Push subscribers did not get it.
- **Cause:** Push skipped every stored explanation, because a repeat could undo a correction. It also dropped one that arrived
  before its warning.
- **Fix:** Stored explanations are sent, with their event ID and time, and the service worker keeps the latest text. Each text
  has its own push topic, so that an old one cannot replace an undelivered correction.
- **Cost:** A restart then [repeated explanations](restart-repeats-push-messages.md).
- **Test:** `test_restarted_sender_sends_a_stored_explanation_that_was_never_sent`,
  `test_explanation_that_overtakes_its_warning_is_sent`, `test_repeated_explanation_does_not_replace_its_correction`.
