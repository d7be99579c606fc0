# A worker that stalled during its start was kept for 120 s

- **Found by:** the connectors tester (a model).
- **Symptom:** A subscriber of a worker that was stopped 1 s after its start missed a drill 45 s later.
- **Cause:** A start had its own timeout, for slow hosts.
- **Fix:** It has the usual 20 s, which double after each failed start, up to 120 s.
- **Cost:** A host that needs over 20 s to start a worker loses that first attempt.
- **Test:** `test_worker_that_stalls_while_it_starts_is_replaced`.
