# A stalled webhook request delayed a live alert

- **Found by:** a tester (a model) who reviewed the repairs of sirens and outputs.
- **Symptom:** After a request that took 7 s, one unanswered request delayed an alert by 14 s instead of 3 s (load 42).
- **Cause:** An output had one request open, and its timeout followed the previous request. Interrupting it sooner aborted
  the alerts of slow receivers.
- **Fix:** A webhook's request stays open for up to 15 s, and a live alert, or its repeat, starts beside it after 3 s. An
  answer aborts the older requests of its event, as does the start of a cancellation, so that none arrives after it.
  ntfy must abort instead, because it would publish both requests. There, an alarm's first attempt always has 3 s.
- **Rejected:** A new request every 3 s would queue without bound at a receiver that handles one at a time in 7 s. The
  interval therefore grows by 3 s with each open request of the event.
- **Cost:** A receiver that takes over 3 s gets overlapping requests, and the last live version twice, with one `Webhook-Id`.
- **Test:** `test_stalled_request_stays_open_and_delays_no_repeat_version_or_quake`,
  `test_stalled_warning_cannot_arrive_after_its_cancellation`.
