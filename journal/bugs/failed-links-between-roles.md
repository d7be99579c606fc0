# A few failed links silenced the network, or left a gateway unwarned

**Found by:** the mesh tester (a model).

**Symptom:** With six of 153 links blocked, between two associators and the aggregators, an M5.5 raised no alert. With
three committee members cut off from the other six nodes, a gateway that reached all nine warned nobody. A node in that
position stayed silent too.

**Cause:** Senders failed over to standbys, which receivers do not believe while they reach the replicas themselves.
Only committee members were probed indirectly, and never through a gateway. Messages without acknowledgement ignored an
indirect path.

**Fix:** A sender that loses most replicas probes them through a standby. In a network of up to 200 members, indirect
probes also use gateways and proven relays. All messages take a path so found. The rules on whom to believe are
unchanged, so stolen keys gain nothing. All 72 random schedules with failed links on 30 or 80 nodes passed.

**Tried or rejected:** By reasoning only. Believing standbys sooner, or adopting an emergency alert whose neighbors have
picked, would let a few stolen keys raise an alert, the latter during a bus.

Sending every unacknowledged message through the relay too made 150 merges on full uplinks take over 50 s instead of
22 s. They take it only while the peer is not heard directly.

**Cost:** Some more probes in a partition. A gateway of a small network can carry the traffic between its sides.

**Test:** The first three tests of `tests/mesh/test_partial_connectivity.py`, and seeds from 1,000,000,000 on.
