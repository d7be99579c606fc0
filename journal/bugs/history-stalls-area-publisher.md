# A full history delayed the publisher of area topics at its start

- **Found by:** the clients tester (a model), by reading the code.
- **Symptom:** With 1,000 areas and 128 stored warnings, the process planned 256,000 pairs before its first
  heartbeat. That took 3.5 s of CPU time in one run, and now takes 0.1 s.
  The suspected stall timeout of 20 s was not reached.
- **Cause:** Every topic planned every warning, however old.
- **Fix:** A warning that can cause no message is skipped: it has no explanation and no live version, and is a
  minute old, or 15 minutes if cancelled.
- **Cost:** None.
- **Test:** `test_area_publisher_plans_no_topic_for_an_old_history`.
