# Two peers kept a relay after their link had recovered

- **Found by:** `test_relays_carry_traffic_only_where_punching_fails`, after an unrelated change of timing.
- **Symptom:** Two committee members sent each other every message both directly and through a relay, until a datagram was lost.
- **Cause:** A direct acknowledgement ended one peer's use of the relay, and the other's next relayed copy made it adopt the relay again.
- **Fix:** A node that has left a relay for a peer adopts that peer's relay only if the peer is overdue, or has not been heard directly for 1 s.
- **Cost:** If such a link fails again, replies take the relay up to two missed transmissions later.
- **Test:** `test_relays_are_left_once_the_direct_links_work_again`.
