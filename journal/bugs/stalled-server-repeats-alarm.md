# A stalled ntfy server published one alarm seven times, after its expiry

- **Found by:** the clients tester (a model).
- **Symptom:** Every timed-out request was published when the server resumed. A resumed primary gateway repeated its
  standby's alarm.
- **Cause:** Abandoned requests stayed in socket buffers, and a retry did not look at the topic.
- **Fix:** An alarm follows a probe's answer, and a poll if an earlier outcome is unknown. Expiry and cancellation are
  checked after every wait. Closed sockets discard unsent data. MQTT probes too.
- **Tried or rejected:** `Cache: no` would keep the alarm from iPhones, which fetch it from the cache. `Expect:
  100-continue` is answered by reverse proxies themselves.
- **Second fix:** A stall between probe and alarm still published that alarm late. Its text is now an ntfy template that fails
  from the expiry on, by the server's clock, which the probe's `Date` gives. A refused alarm that is still live is sent
  again without the template, so neither a proxy's wrong clock nor a busy server loses it.
- **Cost:** One round trip per alarm, and a second request after a wrong refusal (seen once, at load 30 to 50).
  An alarm has no deadline while the server's limit leaves no request for that.
- **Test:** `test_stalled_server_gets_a_live_alarm_once_and_no_expired_one`,
  `test_server_that_stalls_after_the_claim_publishes_no_expired_alarm`, `test_wrong_clock_of_a_proxy_loses_no_alarm`.

**No fix in the gateway.** A phone that was offline gets the cached alarm before its replacement. In the source of
ntfy 2.21 and 2.41, a message is cached for the server's one lifetime or not at all, and a publisher can delete only
scheduled messages, which are at least 10 s late. An uncached alarm would miss every iPhone, and any phone that reconnects
while it is live. A late alarm is preferred to those misses.
This is now a documented limit. The manual sets `cache-duration: 1m`, and the gateway logs a longer duration, which it reads from the `expires` of a marker:
`test_server_that_cannot_serve_is_reported`, `test_short_cache_drops_an_alarm_and_loses_no_cancellation`. The claim has taken the probe's place.
