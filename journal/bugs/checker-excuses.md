# The history checker excused broken promises

**Found by:** an audit of the checks (by a model).

**Symptom:** A second ID passed after any outages of three committee members, even brief or successive ones. Receivers
had no deadline, a node with any outage never had to be warned, and the 30 s limit was 30.5 s.

**Cause:** The first version of the checker made these allowances, and they were never narrowed.

**Fix:** A majority must be out of reach for 0.2 s, which is under the shortest timeout. A connected receiver is due 5 s
after the first, and a node that is back after 20 s must be warned. The limit is 30 s. Still excused: an alert on noise
in a coda is reported as a second ID and not as false, and members with one-way or flapping links count as offline.

**Cost:** None.

**Test:** The tests of brief outages, deadlines, unwarned nodes and pick age in `tests/checker/test_promises.py`.
