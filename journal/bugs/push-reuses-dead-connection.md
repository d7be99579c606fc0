# One dead connection stopped Web Push

- **Found by:** the clients tester (a model).
- **Symptom:** After a firewall lost one connection's state, no push message arrived for 10 minutes.
- **Cause:** A libcurl timeout resets the HTTP/2 stream and keeps the connection.
- **Fix:** A timeout with no other response since the request began replaces every connection of that service that has
  been silent as long. Keepalive requests count too.
- **Tried or rejected:** `TCP_USER_TIMEOUT` does not notice a proxy that still acknowledges packets.
- **Cost:** An alarm that finds the dead connection is 5 s late.
- **Test:** `test_alarm_is_retried_on_a_new_connection_if_the_old_one_is_silently_dead`, against nginx.

**A second fix was undone.** `TCP_USER_TIMEOUT` of 1.5 s replaced a connection whose path had died. A tester (a model) then raised the round trip to 2.2 s without
loss, as on a full uplink: the option ended live connections and every new handshake, and 8 of 24 devices got the alarm, against all 24 without it
(`test_slow_handshake_is_no_failure`). A request timeout of 0.5 s was rejected for the same reason. The 5 s remain:
`test_connection_whose_path_has_died_is_replaced_before_the_request_times_out` is an expected failure. Untried: repeating the request on a second connection while the first stays open.
