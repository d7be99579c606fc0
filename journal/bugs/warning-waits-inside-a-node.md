# The warning waited behind other traffic inside a node

**Found by:** a model's review of the code after the [city's disaster](disaster-at-city-density.md). The last two rows came from the runs that checked the other repairs. [City load](../city-load.md) has the measurements.

| Symptom and cause | Fix | Test |
|---|---|---|
| Probes shared the inbox's queue with votes and certificates. After 2,000 probes a certificate was dropped, uncounted, and proposals waited for all of them. | Four queues. A relayed datagram has the priority of its content, every fifth turn goes to a lower queue, and drops count as `dropped.inbox_full`. | `tests/mesh/test_inbox.py` |
| The model of the uplink left out acknowledgements, proposals and votes, so a member timed its peers out behind its own queue. | One queue for all datagrams | `test_acknowledgements_delay_the_timeout_of_a_request` |
| A full relay admitted four probes a second from each sender, so 300 senders filled it. | 120 a second from all together | `test_full_relay_has_one_limit_for_the_probes_of_all_senders` |
| The buffer of a stalled socket had no limit, so votes waited behind stale probes. | 16 KiB, and 128 KiB for votes, certificates and proposals | `tests/node/test_endpoint.py` |
| With a tenth of the homes reachable, four of five members relayed for others, and 96 of 123 associators aggregated. | Above 200 nodes, they come last in the lower rankings, and relay only in a district with under three other reachable nodes. | `test_committee_and_associators_of_a_city_neither_relay_nor_hold_another_role` |
| Successive urgent versions overflowed an associator's router. Its acknowledgements waited for a second, so the aggregators retransmitted. | Certificates wait in the process while the modelled queue exceeds 0.25 s, and a later version replaces a waiting one. A busy sender probes before it repeats a copy. | `test_burst_of_versions_waits_in_the_process_and_only_the_last_one_leaves` |
| Each signer sent each version to all three associators of about three districts. | After the first version, each sends to one. | `test_signers_of_a_large_network_share_the_copies_of_later_versions` |

**A regression that a tester of these fixes (a model) found:** A cut-off cell behind symmetric routers raised no alert if its only reachable home was a committee member, since that was no longer its relay. Such a home is now the cell's last relay, which
carries only redundant copies while the others work. Test: `test_every_cell_with_a_reachable_home_has_a_relay_of_its_own`.

**Cost:** The rankings changed, which is part of protocol 3. A few more aggregators are behind NAT. A timeout on a fast uplink can begin later, until an acknowledgement has proved its rate.

**Changed tests:** `test_roles_go_to_reachable_nodes_at_different_sites` now leaves the reserved nodes out of a cell's reachable sites. `test_certificate_older_than_a_full_table_does_not_displace_a_recent_one` had an impostor send 25
datagrams once each on links with 1% loss, and expected all to arrive. That fails for a fifth of all random sequences whatever the mesh does, and these changes gave it such a sequence. The links are unchanged, and the impostor now sends three copies.
