# Limit: phones get each message twice while ntfy's disk is full

- **Found by:** the tester who reviewed the outputs (a model).
- **Symptom:** Connected phones get each alarm and cancellation twice. Before retries were limited, they got 51
  cancellations in 20 s.
- **Cause:** ntfy streams the message, fails to cache it and answers with status 500, so the gateway retries.
- **Fix:** None for the one remaining retry: iPhones read the message from the cache. In the source of ntfy 2.21
  and 2.41, every immediate message is streamed before it is cached, so no request can fill the cache alone. The choice is a
  duplicate on connected phones or a miss on iPhones, and the duplicate is preferred.
- **Test:** `test_message_that_ntfy_streams_but_cannot_store_is_repeated_once`.
