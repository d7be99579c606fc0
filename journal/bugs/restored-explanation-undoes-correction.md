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

**Second fix, for a webhook on two gateways.** A webhook cannot be read, and explanations do not travel through the mesh. A gateway therefore holds an
explanation from before its start, and reads the streams of its `page.backup_urls` and upstream gateways for 2 s:
`test_unsent_explanation_does_not_follow_a_correction_that_its_gateway_missed`. If none answers, its inputs are the same as if no correction existed, and it posts.

**Third fix.** It keeps asking the silent gateways every 10 s for 15 minutes, so the correction at least follows. The case in which none ever answers is an
expected failure of that test again; for a time it asserted the stale text.
