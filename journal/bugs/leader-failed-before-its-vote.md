# A leader that failed after its request took its vote with it

**Found by:** the virtual campaign (seed 9503676).

**Symptom:** Three leaders in turn were paused after their first datagram, and the alert took 1.70 s.

**Cause:** The leader's vote followed its request in later datagrams. A bare majority or an emergency epoch needs that
vote, so each failure cost a timeout and a new ballot.

**Fix:** The request carries the vote.

**Cost:** About 75 bytes in each request.

**Test:** `test_bare_majority_decides_although_its_leader_fails_after_one_datagram` in `tests/mesh/test_failover.py`.
