# One exception ended a member's address or reachability checks

- **Found by:** a tester (a model), by reading the code.
- **Symptom:** The task ended without a log record, and a later change of address went unnoticed.
- **Cause:** Nothing awaited the two tasks.
- **Fix:** A failed job is logged and restarted after 10 s.
- **Cost:** None.
- **Test:** `test_periodic_job_of_the_endpoint_restarts_after_an_exception`.
