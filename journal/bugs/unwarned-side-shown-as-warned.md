# Open: the warning map shows times for a side that had no alert

**Found by:** the journal of the console, as a known limit.

**Symptom:** After a partition in which only one side alerted, the event's page gives the other side's areas a warning
time too.

**Cause:** Each area is timed from the nearest node that signed or picked for any alert. The catalog does not learn who
received one.

**Fix:** None has been tried.

**Test:** The test of a side without an alert in `tests/catalog/console/test_api.py`, marked as expected to fail.
