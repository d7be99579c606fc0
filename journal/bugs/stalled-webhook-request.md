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
- **Tried:** That growth was not enough. A tester (a model) put two gateways on a receiver that handles one request in 4 s, and
  aftershocks came 14.5 and 29.2 s late, against 2.5 and 0.0 s before. After one overlap, an event's further requests now follow the
  learned timeout, until an answer takes under 1.5 s or the output has been idle for a minute. A new quake still starts after 3 s.
  In one rerun, both aftershocks came after 0.0 s (load 25).
- **Third fix:** That rule also held back slow receivers that handle requests concurrently, where a stall delayed the next version by up to 15 s.
  An overlapping request shows which kind a receiver is: it overtakes the earlier one, or takes at most 0.5 s longer than a request alone. For such a
  receiver, a new version always starts after 3 s. Each overlapping answer revises the verdict, and a timeout withdraws it.
- **Fourth fix:** The learned timeout also grew with each request that timed out. The clients tester (a model) showed a quake posted 11.6 s after a hung
  receiver had recovered. Only answers now set it: `test_timeout_does_not_prolong_the_wait_for_the_next_repeat`. That alone sent a request
  every 3 s to a serial receiver that had stalled, and a tester (a model) showed that one of 6 or 8 s never caught up, and missed a quake 70 s later. After a timeout,
  everything but a new live version therefore goes one at a time: `test_only_live_versions_overtake_after_a_timeout`.
- **Rejected:** An `OPTIONS` probe would tell at once, but a receiver that expects only posts may crash on it, or sound.
- **Cost:** A receiver that takes over 3 s gets some overlapping requests and repeats. Until it has answered one of them, a second stall within a
  minute waits for twice its last response time, at most 15 s. Up to then, its answers equal those of a serial receiver with a backlog, at which
  each further request delays the next quake. An operator who knows better sets `is_concurrent`:
  `test_stalled_requests_of_a_concurrent_receiver_delay_no_version`.
- **Test:** `test_stalled_request_stays_open_and_delays_no_repeat_version_or_quake`,
  `test_next_version_overtakes_a_stalled_request_only_if_the_slow_receiver_is_concurrent`, `test_stalled_warning_cannot_arrive_after_its_cancellation`.

**Fifth fix.** A real quake with no open request, or a magnitude at least 1 above those of its open requests, starts 0.5 s after the last request. That adds
only a few requests to a serial receiver's backlog: `test_stalled_request_delays_no_new_quake_and_no_much_larger_magnitude`. Starting them at once was tried, and
reordered the messages of a healthy receiver. Other versions still wait by default, which is an expected failure of
`test_stalled_requests_of_a_concurrent_receiver_delay_no_version`.
