# A subscriber dropped a live alert that preceded its keys

- **Found by:** the clients tester (a model), on real processes (4 of 4).
- **Symptom:** A subscriber that had connected to a chained gateway before that had keys never printed the
  live alert, or a cancellation.
- **Cause:** The status with the keys was queued behind the history. The client kept only the last 16 events
  that it could not verify, and the live one had come first. A replay that precedes a new roster had the same
  effect.
- **Fix:** If an event cannot be verified on a stream that has had no keys, the client reconnects, since a new
  stream begins with the status. The table of unverified events holds a whole replay.
- **Cost:** Up to 0.5 s for that reconnection. Events that never verify, at most 512, are tried again at each
  status.
- **Test:** `test_client_that_connects_before_its_gateway_has_keys_gets_the_live_alert` and
  `test_live_alert_outlasts_a_replay_that_precedes_its_keys`.
