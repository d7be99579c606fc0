# The service worker could not reach a backup gateway that was added later

- **Found by:** the clients tester (a model).
- **Symptom:** An expired push sounded although a backup gateway could have confirmed the time.
- **Cause:** A browser keeps the Content-Security-Policy with the installed worker, and replaces the worker only if the
  script's bytes change.
- **Fix:** The script is served with the policy as a comment.
- **Cost:** Phones install the worker again when `page.backup_urls` changes.
- **Test:** `test_service_worker_reaches_a_backup_that_was_added_after_its_installation`.
