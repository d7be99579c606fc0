# A side of a partition behind NAT, without a relay, may not alert

- **Found by:** the virtual NAT campaign.
- **Symptom:** Ten of 20 homes are cut off from all relays and gateways. Behind symmetric routers they raise no alert. Behind cone routers,
  4 of 20 runs failed: those in which that side had no aggregator.
- **Cause:** A home knew the current addresses only of the peers that it talks to in quiet time.
- **Fix, for cone routers:** Each node exchanges addresses with the members of its cell at its start, and every two hours. It keeps no path open.
  In a quake both ends send, which opens one. With all three aggregators on the other side, some homes were unwarned after 6 s in 12 of 12 runs
  before, and in 1 of 12 after. That run is not due to the routers: its side has no quorum, and raises no alert with forwarded ports either. In 16 runs
  under the checker, no alert was late or missed, and in one a home was warned over 2 s after the first, when it had made its own pick.
- **Rejected:** Aggregators as further relays, since no failing side had one.
- **Still open:** A symmetric router uses a new, unknown port for each destination, and drops what comes from any other. Two such homes can
  exchange no datagram without a third party, so no fix exists. Behind cone routers, a home whose address has changed since the last exchange cannot be found.
- **Second fix:** A cone router admitted the acting aggregator's warning only after its home had sent a pick. Each home now sends an unanswered keepalive to the first four
  standbys of its cell every 20 s. In 23 runs with an alert (seeds 100 to 123), the last home followed the first by up to 3.2 s before (median 1.3), and by up to 0.8 s after (median 0.0).
  The keepalives add about 1 MB a day, by their size.
- **Cost:** About ten datagrams for each pair of a cell every two hours, only in a network that has relays.
- **Test:** `test_homes_behind_cone_routers_alert_without_a_relay_or_aggregator` and `test_home_that_is_cut_off_from_its_relays_is_warned_before_its_own_pick`. For symmetric routers,
  `test_side_of_a_partition_without_a_relay_alerts` is expected to fail.
