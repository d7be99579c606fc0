# An unanswered announcement kept a returning peer suspected

- **Found by:** a tester (a model), by reading the [fix for a dropped certificate](queued-certificate-dropped-at-a-timeout.md).
- **Symptom:** A suspect that sent a datagram again stayed suspected until the timeout, and then until its next datagram.
- **Cause:** A peer whose answer is awaited gets no probe, and a message to a suspect is sent only twice. That fix made announcements awaited for longer.
- **Fix:** An announcement is retransmitted whenever its peer has been heard since the last attempt.
- **Limit:** A datagram in the last quarter of a timeout still causes no retransmission. The peer's next one causes a probe.
- **Cost:** Up to two more copies in each timeout, to a peer that sends but does not receive.
- **Test:** `test_unanswered_announcement_does_not_prolong_the_suspicion_of_a_returning_peer`.
