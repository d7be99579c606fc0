# A gateway that could not warn decided a subscriber's time

- **Found by:** the second clients tester (a model) (2 of 2).
- **Symptom:** An isolated gateway and the subscriber's host were both an hour fast. The subscriber took every
  alert of the healthy gateway for expired, also after the isolated one had died.
- **Cause:** Every gateway's last time was a vote, and the host broke the tie.
- **Fix:** A gateway whose last status said that it cannot warn votes only if all did. Dropping every
  disconnected gateway's vote was rejected: one dishonest gateway could then revive old alerts whenever the
  other is briefly away.
- **Cost:** None.
- **Test:** `test_gateway_that_cannot_warn_has_no_vote_on_the_time`.
