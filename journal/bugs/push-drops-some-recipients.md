# Web Push dropped some recipients

- **Found by:** the clients tester (a model), by reading. Each case was then shown against a local push service; no vendor's was tried.
- **Test:** `test_alarm_is_retried_after_microsofts_status_for_throttling`, `test_closing_a_surplus_connection_retries_its_requests`,
  `test_default_origins_include_chromiums_second_host`.

| Symptom | Cause | Fix |
|---|---|---|
| A throttled alarm was not retried | Microsoft's service documents status 406 for that | 406 is retried |
| Up to 100 open requests were lost when the number of subscriptions fell during an alarm | The surplus connection was closed with them | They are retried |
| A browser with an endpoint at `jmt17.google.com` could not subscribe | Chromium can hand out that host, which `service_origins` lacked | It is in the default |
