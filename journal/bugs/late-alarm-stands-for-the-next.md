# An alarm that was sent late suppressed the next on its topic

- **Found by:** the clients tester (a model), by reading the code.
- **Symptom:** On ntfy and MQTT, a valid second alarm of one warning was dropped if the first had been
  delivered less than 30 s before its version.
- **Cause:** The 30 s were measured from the first alarm's delivery, not from its version.
- **Fix:** If the topic has the claim of an alarm that is 30 s older, only a message since the earliest claim
  of the present alarm counts.
- **Cost:** None.
- **Test:** `test_first_alarm_that_was_sent_late_does_not_stand_for_the_second`.
