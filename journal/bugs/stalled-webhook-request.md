# A stalled webhook request delays a live alert

Found by a tester (a model) who reviewed the repairs of sirens and outputs.

**Open.** After a request that took 7 s, one unanswered request delayed an alert by 14 s instead of 3 s (load 42).
The timeout never decays, and newer versions do not interrupt a real warning's request. Interrupting it aborts alerts at
slow receivers. A parallel request might serve both; it was not tried.
Expected failure: `test_stalled_request_does_not_delay_the_next_version`.
