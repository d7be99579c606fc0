# A reconnecting page missed a cancellation

- **Found by:** a tester (a model), by reading. Shown in Chromium.
- **Symptom:** A cancellation that reached the gateway over 15 minutes late, while the page was disconnected, was not shown.
- **Cause:** The page passed the time of its last heartbeat as `since`, which selects by the time of issue.
- **Fix:** It asks for 24 hours more, for which the mesh repairs missed versions. The Python client passes the time of its
  oldest warning, and not that of the first to arrive.
- **Cost:** Each reconnection replays the events of one day, at most 128.
- **Test:** `test_reconnecting_page_gets_a_cancellation_that_reached_the_gateway_late`.
