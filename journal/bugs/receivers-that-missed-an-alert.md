# Four kinds of receiver missed an alert, or got it late

| Case | Cause | Fix | Test |
|---|---|---|---|
| A node returns with an old roster (seed 86001430) | It stored an emergency version whose signers then proved revoked. That version superseded the valid, lower ones. | An untrusted entry that loses its authority moves to the archive, as it would on arrival. | `test_higher_version_of_signers_that_prove_revoked_does_not_hide_the_valid_one` |
| A node can receive but not send (seed 86001975) | It is isolated, so it suspects nobody, and never missed the majority. | If datagrams keep arriving for a timeout while none is answered, it counts as cut off. Isolation alone is not enough: a forged certificate would then sound at every Wi-Fi dropout. | `test_node_that_can_only_receive_is_warned` |
| A fragment's quorum spans many districts | Its cells reported only to their six nearest districts. | They report to all within 15 km, nearest first. Of eight such quorums among 150 nodes in about 40 districts, none alerted before, and all did within 0.6 s after. | `tests/mesh/test_fragments.py` |
| A dropout ends on a small side of a partition (seed 86000471) | The node probed one random member a second. | For 30 s after its own pick, it probes eight. | `test_isolated_node_looks_for_peers_faster_while_an_alert_may_be_live` |

**Limits.** In a full city, the probe budget covers the searches of about six districts at once, so the farther ones follow over seconds. That was not measured.

**Later.** A returning node without a pick, or a gateway, still probed one member a second, and was not warned within 3 s in `tests/mesh/test_returning_members.py`. Those who hold the alert now look for
them: associators send a digest every 2 s to all members of a cell in which nobody answers, and the committee to silent gateways. That costs a district up to 770 small datagrams a second, which yield to
a busy uplink. A node whose whole district is absent from its side must still find a peer by itself.
