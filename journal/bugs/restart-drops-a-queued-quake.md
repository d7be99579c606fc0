# A restart dropped a quake that waited for a webhook or broker

- **Found by:** the connectors tester (a model).
- **Symptom:** A receiver that was down during a quake never learned of it if the gateway restarted meanwhile.
- **Cause:** Outputs skipped every restored active version, since nothing showed which had been sent.
- **Fix:** The sent log shows that. A past version that has not expired waits until it has, so that the mesh can still
  deliver it as live.
- **Cost:** An output that is added to a gateway gets the quakes of the last 15 minutes, with `live: false`.
- **Test:** `test_restart_posts_a_quake_that_was_still_queued`.
