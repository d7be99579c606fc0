# Open: no committee member is replaced while most nodes are offline

**Found by:** a reviewing tester (a model).

**Symptom:** With 5 of 10 nodes off, two failed members stayed in the committee. After a third failure, alerts continued
but cancellations failed.

**Cause:** The rule that prevents a forked chain counts an offline witness against a replacement.

**Fix:** Half of the witnesses now suffice, which covers that case. With fewer, a recovering member could not tell that
a successor exists, so the rest is the cost of that rule.

**Test:** `test_failed_member_is_replaced_while_many_nodes_are_offline` in `tests/consensus/test_committee.py`, whose
second case is expected to fail.
