# An outage of a push service was reported nowhere

- **Found by:** the clients tester (a model), with a service that was unreachable or answered 503.
- **Symptom:** No device got the alarm, while the log, `/health` and the operator's notices showed nothing.
- **Cause:** Only the statuses 401 and 403 were reported, and the result of a keepalive was discarded.
- **Fix:** A sender reports a service whose keepalive fails, or that fails a message and has accepted none of
  that round. An accepted message ends the report. So does an answered keepalive, though after a 5xx for
  messages only 15 minutes later, since a front end can answer while its service is down.
- **Cost:** None.
- **Test:** `test_unreachable_service_is_reported_before_an_alarm_and_until_it_returns`,
  `test_service_that_fails_every_message_is_reported_until_it_accepts_one` and
  `test_failure_of_one_device_is_no_outage`.
