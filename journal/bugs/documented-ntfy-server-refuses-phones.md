# The manual's ntfy server refused phones and topics

- **Found by:** the tester of outside services (a model), against the source of ntfy 2.41 and of its Android
  app 1.27, and an audit of the tests for the long cache.
- **Symptom:** Of 40 phones behind one router or proxy, 10 got error 42903. From ntfy 2.23 on, 93 of 192
  topics would get no alarm. With ntfy's default cache, a phone could sound an alarm of 12 hours ago, which
  only the log said.
- **Cause:** The manual's `server.yml` lacked those limits, and the tests and the benchmark used settings of
  their own. The gateway took every 429 for the limit on requests.
- **Fix:** The manual sets the limits, and the tests read their settings from it. Every minute, an exempt
  gateway opens 40 subscriptions and polls all its topics, which also keeps those in the server's memory. A
  refusal, or a cache of over 5 minutes, is a problem in `/health` and a notice to the operator. Creating
  throwaway topics as a probe was rejected, since it spends the quota that alarms need.
- **Cost:** About 45 requests a minute, and one for each 100 topics. Only ntfy 2.21 was run; the later limit's
  response is from the source.
- **Still open:** ntfy cannot expire one message, and without the cache an iPhone cannot fetch it. So an
  expired alarm can still sound for as long as the server caches it:
  `test_phone_that_reconnects_gets_no_expired_alarm` is an expected failure again, and replaces a test of the
  log line.
- **Test:** `test_100_phones_behind_one_address_get_the_alarm`, `test_server_that_cannot_serve_is_reported`
  and `test_limit_on_new_topics_is_reported_and_not_taken_for_that_on_requests`.
