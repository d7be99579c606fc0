# A log record on a hung disk stopped the siren and the gateway

- **Found by:** the guards tester (a model).
- **Symptom:** A siren sounded 40 s late, and a gateway streamed no alert.
- **Cause:** The event loop wrote to standard error itself.
- **Fix:** A thread writes the records from a queue of 1 MiB. Further ones are dropped and counted. The exit waits 2 s
  for the queue.
- **Cost:** SIGKILL can lose the last queued records.
- **Test:** `tests/test_background_log.py`.
