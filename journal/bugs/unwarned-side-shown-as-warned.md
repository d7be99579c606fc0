# The warning map showed times for a side that had no alert

**Found by:** the journal of the console, as a known limit.

**Symptom:** After a partition in which only one side alerted, the event's page gives the other side's areas a warning
time too.

**Cause:** Each area is timed from the nearest node that signed or picked for any alert. The catalog does not learn who
received one.

**Fix:** A node saves the IDs and times of its last eight warnings in its activity file, and reports them. An area has the earliest
receipt of its nodes, or that of the nearest node, and otherwise says "No alert reported". Events from before a node's upgrade keep the
estimate. A node's view of the committee was no alternative: only role holders have one, and it says nothing about the time of the quake.

**Cost:** One row for each node and warning. A node that did not pick makes one more upload, within a minute of the warning.

**Test:** The test of a side without an alert in `tests/catalog/console/test_api.py`, and `tests/catalog/test_node_activity.py`.
