# A restart undid an explanation's correction on webhooks and MQTT

- **Found by:** a tester (a model) who reviewed the repairs of sirens and outputs.
- **Symptom:** A gateway that was down during a correction sent its stored text again.
- **Cause:** The history file did not record what was sent, and only ntfy was checked for a later text.
- **Fix:** A gateway stores a hash of each message that a receiver has accepted, in `member.history.sent`, and sends only
  the others after a restart. Without that file, as after an upgrade, it sends no stored explanation. On MQTT, gateways
  also retain the time of the latest text.
- **Tried:** Skipping every restored explanation lost the unsent ones.
- **Cost:** One small file write per message, off the warning's path, and one MQTT round trip per explanation.
- **Test:** `test_restart_does_not_undo_a_corrected_explanation`, `test_restart_posts_the_unsent_messages_and_repeats_no_other`,
  `test_restored_explanation_is_sent_unless_the_broker_has_had_its_correction`.

**Open, for a webhook on two gateways.** One of them has no record of having posted a text, misses its correction, and posts
the text within 15 minutes. Its inputs are the same as if no correction existed, in which case it must post, and a webhook
cannot be read. Only the receiver can decide, by `issued_time`.
Expected failure: `test_unsent_explanation_does_not_follow_a_correction_that_its_gateway_missed`.
