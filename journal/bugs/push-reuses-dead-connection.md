# One dead connection stopped Web Push

- **Found by:** the clients tester (a model).
- **Symptom:** After a firewall lost one connection's state, no push message arrived for 10 minutes.
- **Cause:** A libcurl timeout resets the HTTP/2 stream and keeps the connection.
- **Fix:** A timeout with no other response since the request began replaces every connection of that service that has
  been silent as long. Keepalive requests count too.
- **Tried or rejected:** `TCP_USER_TIMEOUT` does not notice a proxy that still acknowledges packets.
- **Cost:** An alarm that finds the dead connection is 5 s late.
- **Test:** `test_alarm_is_retried_on_a_new_connection_if_the_old_one_is_silently_dead`, against nginx.

**Second fix.** Where the path itself has died, `TCP_USER_TIMEOUT` now ends the connection after 1.5 s, and libcurl repeats the request on a new one:
`test_connection_whose_path_has_died_is_replaced_before_the_request_times_out`. A request timeout of 0.5 s was rejected, since it would repeat every
message to a service that is only slow. Behind a proxy that still acknowledges, the alarm remains 5 s late.
