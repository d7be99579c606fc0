# A restart lost the operator's recovery notice

- **Found by:** the clients tester (a model).
- **Symptom:** A webhook that was down during a recovery never got it after the gateway restarted.
- **Cause:** The failure was removed from the file when its recovery was queued, and the queues are in memory.
- **Fix:** The last recovery of each condition is stored and published again, after the sent log has been read. Outputs skip
  what they have sent, and what is a day old.
- **After review:** A tester of the fix (a model) found that a new output got a stored recovery while the condition failed again. It is now
  published only when a check confirms it.
- **Cost:** A lost sent log repeats a recovery of the last day.
- **Test:** `tests/gateway/test_conditions.py`.
