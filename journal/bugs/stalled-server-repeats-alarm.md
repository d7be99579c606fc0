# A stalled ntfy server published one alarm seven times, after its expiry

- **Found by:** the clients tester (a model).
- **Symptom:** Every timed-out request was published when the server resumed. A resumed primary gateway repeated its
  standby's alarm.
- **Cause:** Abandoned requests stayed in socket buffers, and a retry did not look at the topic.
- **Fix:** An alarm follows a probe's answer, and a poll if an earlier outcome is unknown. Expiry and cancellation are
  checked after every wait. Closed sockets discard unsent data. MQTT probes too.
- **Tried or rejected:** `Cache: no` would keep the alarm from iPhones, which fetch it from the cache. `Expect:
  100-continue` is answered by reverse proxies themselves.
- **Cost:** One round trip per alarm. A stall between probe and alarm still publishes that one late. Also open: a phone
  that was offline gets the cached alarm before its replacement. ntfy's source sets one lifetime for all of a sender's
  messages, and deletes only scheduled ones.
- **Test:** `tests/gateway/test_output_faults.py` (the offline phone is an expected failure).
