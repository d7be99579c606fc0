# One failing message blocked a webhook

- **Found by:** the connectors tester (a model).
- **Symptom:** A message that got status 500, or a receiver slower than 3 s, held back all later messages.
- **Cause:** The same message was retried first for 15 minutes, with a fixed timeout.
- **Fix:** After three failures a message takes turns with the others, and the timeout follows the receiver up to 15 s.
- **Test:** `test_message_that_keeps_failing_blocks_no_later_one`,
  `test_webhook_that_is_slower_than_the_timeout_gets_its_queue`.
