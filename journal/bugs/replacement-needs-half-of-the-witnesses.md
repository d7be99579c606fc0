# Open: no committee member is replaced while most nodes are offline

**Found by:** a reviewing tester (a model).

**Symptom:** With 5 of 10 nodes off, two failed members stayed in the committee. After a third failure, alerts continued
but cancellations failed.

**Cause:** The rule that prevents a forked chain counts an offline witness against a replacement.

**Fix:** Half of the witnesses now suffice, which covers that case.

**No rule gives both** a replacement whenever a majority runs, and one successor for each epoch. Take members A to E and
a candidate X.

1. Only A, B, C and X run. They must replace D with X. Then A, B and X lose power, C loses its disk, and all others
   return.
2. A, B and X are destroyed before any replacement, C loses its disk, and all others return.

C, D, E and every running node see the same in both. In the second they must replace A, so they also do in the first,
and the epoch has two successors. A rule can only choose which case waits. The first ends by itself when power returns,
and the second would not.

**Rejected:** Replacing without witnesses, and leaving such a fork to the poll. Until the poll ends, each branch refuses
the other's alerts, and during an upgrade it may not end. That would trade a missed warning for drills and cancellations
that work through a third failure. The organizer can end the wait by revoking the lost nodes or resetting the committee.

**Test:** `test_failed_member_is_replaced_while_many_nodes_are_offline` in `tests/consensus/test_committee.py`, whose
second case is expected to fail.
