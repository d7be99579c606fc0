# One failed roster poll was a problem for five minutes

- **Found by:** the tools tester (a model).
- **Symptom:** After a short outage of the catalog, `node status` reported a problem for 4 to 5 minutes.
- **Cause:** A failed poll was repeated only after the regular interval.
- **Fix:** It is retried after 10 s, and then at doubling delays up to that interval.
- **Cost:** Up to five more requests from each node at the start of an outage.
- **Test:** `test_failed_poll_is_retried_with_backoff`
