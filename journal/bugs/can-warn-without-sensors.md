# A gateway reported can_warn with no working sensor

- **Found by:** the clients tester (a model).
- **Symptom:** The value froze while a test URL was down, and was true for 79 s after each start. A restart also lost
  the notice of recovery.
- **Cause:** The mesh was tested only after all subscribers had connected, the initial value was true, and open failures
  were in memory.
- **Fix:** The mesh is tested first, and at once after a start, until when the value is false. Open failures, the
  catalog's too, are stored in a file.
- **Cost:** `can_warn` is false for the first moments of a process.
- **Test:** `test_can_warn_follows_the_sensors_with_a_dead_test_url_and_after_a_restart`.
