# No committee member was replaced while most nodes were offline (fixed for one failure at a time)

**Found by:** a reviewing tester (a model).

**Symptom:** With 5 of 10 nodes off, two failed members stayed in the committee. After a third failure, alerts continued
but cancellations failed.

**Cause:** The rule that prevents a forked chain counts an offline witness against a replacement.

**Fix:** Half of the witnesses now suffice, which covers that case. One failed member is also replaced without witnesses if the
other four confirm the epoch. Every majority of the old epoch then has two members that are sent the successor, so one lost disk
alone forks nothing. A confirmation can be 6 s old, so a member that fails in that time, or before it has stored the change, counts like a lost disk. With 22 of 30 nodes off, three members that fail 70 s apart are all replaced.

**Cost:** If two of those four lose their disks, the other two and the new member are off, and over two thirds of the witnesses return
without them, the chain forks. It converged within 10 s of their return in the test.

**A limit:** two members that fail within 60 s of each other, while over half of the witnesses are off.
**No rule gives both** a replacement whenever a majority runs, and one successor for each epoch. Take members A to E and
a candidate X.

1. Only A, B, C and X run. They must replace D with X. Then A, B and X lose power, C loses its disk, and all others
   return.
2. A, B and X are destroyed before any replacement, C loses its disk, and all others return.

C, D, E and every running node see the same in both. In the second they must replace A, so they also do in the first,
and the epoch has two successors. A rule can only choose which case waits. The first ends by itself when power returns,
and the second would not.

**Rejected:** Replacing without witnesses, and leaving such a fork to the poll. Until the poll ends, each branch refuses
the other's alerts, and during an upgrade it may not end. Drills and cancellations [need no committee](../operator-signed-orders.md), so that
would gain nothing for a missed warning. The gateways notify the organizer after 5 minutes, who can revoke the lost nodes or reset the committee.

**Test:** `test_two_failed_members_are_replaced_or_reported_while_many_nodes_are_offline` in `tests/consensus/test_committee.py`,
`test_members_that_fail_in_turn_are_replaced_without_witnesses` and
`test_replacement_without_witnesses_survives_lost_disks`.
