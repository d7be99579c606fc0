# A subscriber that was away missed a cancellation

- **Found by:** a tester (a model), by reading the code.
- **Symptom:** A client that reconnected over 15 minutes after a cancellation never yielded it.
- **Cause:** A new stream replays only 15 minutes by default.
- **Fix:** The client asks for everything since its first warning. A stream whose socket was full keeps
  its start time.
- **Cost:** Up to 128 versions to verify at a reconnection.
- **Test:** `test_client_that_was_away_for_an_hour_gets_the_cancellation`.
