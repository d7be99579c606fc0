# Open: a restarted client does not yield the cancellation of an earlier warning

- **Found by:** the connectors tester (a model).
- **Symptom:** A program that latched an alarm, and whose `subscribe` then restarted, is not told of the cancellation.
- **Cause:** The client stores nothing, and yields a version that is not live only for a warning that it has yielded.
- **Why it stays:** A restart has the same inputs as a first start. Yielding old cancellations there would break the documented
  meaning of `live`, and end `subscribe --count 1` without an alert. A fix needs state from the caller, which is a new interface.
  The HTTP stream has one: `since`.
- **Test:** `test_restarted_client_gets_the_cancellation`, expected to fail.
