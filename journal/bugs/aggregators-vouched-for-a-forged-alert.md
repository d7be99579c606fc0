# Two aggregators could vouch for a forged emergency alert

- **Found by:** a model's audit of the changes that had weakened a check or the threat model.
- **Symptom:** While the committee answered, four keys and two aggregators sounded a cell's sirens, and so did one replica with three witnesses' keys. A node that could only receive accepted an emergency certificate from any sender. The checker excused that node if it was not warned.
- **Cause:** For [speed](../one-timeout.md), each tier believed the unsigned word of the tier above it, and aggregators are ordinary homes.
- **Fix:** An associator signs the event ID and the alert's expiry. Aggregators forward two such signatures, inside the certificate's datagram if they fit, and every receiver verifies them. The witnesses' shortcut and the checker's excuse are gone.
  - The expiry keeps a replayed signature from covering a forged version with later evidence.
  - A substitute's signature counts only after the receiver's own probes of the better candidates have timed out. The aggregator names those that it still hears, so a district probes only failed homes. It forwards the certificate and that list after one miss, so the timeouts of the tiers overlap.
    The receiver rechecks its suspects with each heartbeat, so returned associators displace their substitutes.
  - A node that can only receive believes one of its own replicas, or two signatures from its district's six best candidates.
- **Considered:** Accepting the forwarded signatures of any district's default associators. Some district nearly always has two, so nobody would have to probe. But anyone could then carry the trust of a partition's side into the rest of the city.
- **Cost:** In a district that has just lost two of its three associators, the nodes wait for one timeout of their own, about 0.5 to 1 s on home links. Three recorded seeds whose alerts were already late then had one to four nodes that were warned 2.2 to 3.8 s after the first receiver
  (5000077035, 5000077081 and 5000077091); only the second still does. An emergency certificate's datagram is about 180 bytes longer.
- **Tests:** `tests/mesh/test_trust_notices.py`. Its two tests that asserted a successful forgery by aggregators or witnesses now assert that nobody is warned. `test_node_that_can_only_receive_is_due_every_alert` replaces the test of the excuse.
- **Changed test:** The expected failure `test_last_node_is_warned_soon_after_the_first_without_the_committee_on_one_shared_core` passed on its one seed afterwards, but 1 of 6 seeds still failed (3 of 6 before). So the bug is open, and one seed shows it only by chance. That seed is now a passing case, and the expected failure requires all of 24.

## Open: the timeout is also spent in a lasting outage

A node probes its district's failed associators only when an emergency certificate arrives, however long ago they failed. The expected failure is `test_substitutes_of_an_old_outage_count_without_a_timeout`.

**Attempt, undone:** An aggregator answered each heartbeat with a list of the substitutes, so that the timeout preceded the alert. The test passed, but 2 of the 450 recorded seeds then failed, both with partitions that gateways join: 1061000066 with a second ID,
and 1061000222 with an alert after 2.4 s. A bisection led to that commit, and both pass without that message, whatever the aggregator's wait for a second signature. It was not established whether the early suspicions caused the failures, or whether the
additional datagrams only changed the schedule and exposed an older bug. Without the message, home-link seed 5000002063 fails again, with an alarm that is 0.3 s late, and moved from the passing seeds to the expected failures. So did [seed 70546](second-warning-under-two-partitions.md).

## A slow link check discarded the timeouts

Recorded seed 5000000147 failed after that change: a home behind a symmetric router was warned after 3.0 s. It had to check the certificate itself. One miss of its link check made it take itself for isolated, the answer came 30 ms later, and all timeouts
of those 30 ms were discarded. An answer that arrives within the timeout, to a datagram that was sent before the isolation, now confirms them instead. Test: `test_late_answer_to_the_link_check_confirms_the_timeouts`.

## Survivors whose associators ranked low were not warned

- **Found by:** a tester of these fixes (a model), with 14 adjacent processes of a roster of 7,600.
- **Symptom:** If the second associator of a cut-off neighborhood had a rank of 256 or more, nodes without a role were warned after 12 s or never. Release 0.3.0 did not have this bug.
- **Cause:** A node probed at most 256 better candidates, so those signatures never counted. Its turn to ask the committee could come after the alert's expiry.
- **Fix:** Associators beyond rank 48 show that the district has few survivors, which then probe the committee at once. A node believes that only from its own cell. In the same class, a node could hold a certificate that no live
  replica above it had been sent in its role. Once most default replicas are overdue, it now publishes the certificate on their route, which finds the substitutes or ends at the node itself.
- **Tests:** `test_survivors_are_warned_however_low_their_associators_rank` and `test_survivor_without_a_role_hands_a_certificate_to_the_substitutes_above_it`.
