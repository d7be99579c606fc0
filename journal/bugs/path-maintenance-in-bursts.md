# Path maintenance came in bursts, and left long gaps

| Found by | Symptom and cause | Fix | Test in `tests/nat/test_path_maintenance.py` |
|---|---|---|---|
| A model's runs of the whole city in virtual time | After a common start, every fourth second had 400,000 to 700,000 datagrams, since the rounds had a fixed interval. | The second round begins at a random phase. | `test_homes_that_start_together_do_not_share_their_rounds` |
| Its review of the code | Every lookup outside the cell also asked two gateways, up to 1.5 times a second for each node. | 2,000 such lookups a second for the whole network | `test_lookups_through_the_gateways_share_one_budget` |
| The core tester (a model) | After its router lost its mappings, an idle siren was warned up to 10 s late, and by the code 20 s. All keepalives left in the same round. | One relay in turn gets a keepalive in every round. | `test_homes_whose_routers_restart_are_reachable_again_within_one_round` |

**Cost:** A home behind NAT sends 1.3 MB more a day. In a city, a node that has lost all relays to a peer asks the gateways once in 19 s.

**Open:** A quake within 4 s of the router's restart can still find the home unreachable, until its next round. Closing that gap needs a keepalive every second or two from every home.
`test_home_whose_router_has_just_restarted_is_warned_within_2_s` is the expected failure.
