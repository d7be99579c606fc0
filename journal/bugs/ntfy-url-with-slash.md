# An ntfy URL with a trailing slash lost every alarm

- **Found by:** the clients tester (a model).
- **Symptom:** The gateway started without a warning, and ntfy answered each alarm with 404.
- **Cause:** The URL was used as written.
- **Fix:** The slash is removed.
- **Cost:** None.
- **Test:** `test_ntfy_url_may_end_in_a_slash`.
