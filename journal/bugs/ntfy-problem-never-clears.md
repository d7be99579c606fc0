# An ntfy output never reported its recovery

- **Found by:** the clients tester (a model).
- **Symptom:** After an alarm had expired during an outage, `/health` kept the problem until each affected
  topic had sent a message. It also hid later problems of the server.
- **Cause:** Only a successful message cleared a failed delivery, and the areas reported their oldest problem
  alone.
- **Fix:** A later check of the server clears a temporary failure. The server's problem is reported beside
  that of the topics.
- **Cost:** None.
- **Test:** `test_problem_ends_with_the_outage_in_which_an_alarm_expired`.
- **Reproduction:** The tester's server had the default limit of 30 subscriptions, which is now reported too. The rerun adds the manual's
  `visitor-subscription-limit`, and changes nothing else.
