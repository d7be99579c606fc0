# The service worker ignored the push history of releases 0.1 and 0.2

- **Found by:** a tester (a model), by reading. Shown in Chromium.
- **Symptom:** After the worker's update, a repeated push sounded again, also for a cancelled warning.
- **Cause:** The history had a new key and format.
- **Fix:** The old one is converted when the new one is missing.
- **Test:** `test_push_history_of_release_0_2_is_kept`.
