# A cut-off side had no leader for seconds after one of its members was slow

- **Found by:** the operations campaign (`long-partition`), traced by the mesh's developer (a model) with a log of every ballot in two real trials.
- **Symptom:** On the side without the committee's majority, an alert left 2 to 5 s after two associators had proposed it. On the other side, that typically took 1 s
  under the same load.
- **Cause:** When a member of an emergency epoch missed two transmissions, or answered again, the leader stepped down to choose other members. It kept
  its turn only if a quake was waiting. Otherwise it went last in the order of turns, while the others still counted on its last `Lead` for 3 s. The gaps lasted
  1 to 4 s. A quake in one waited 1.5 timeouts or more, and load or a slow link stretches a timeout to a second. Updates waited too.
- **Fix:** The leader starts the next ballot at once, with or without a quake. It may do so again once that ballot is prepared and no quake is waiting.
- **Measured:** In virtual time with a round trip of 150 ms, a member was killed 0.5, 1 and 1.5 s before the P wave. The alert took 2.18, 1.66 and 1.43 s before, and
  0.89, 0.81 and 0.76 s after.
- **Cost:** More ballots where members are often slow: 328 instead of 178 in six virtual minutes in which each process paused 1.5 times a second, for 0.12 s on average.
- **Not changed:** An emergency epoch needs every member's vote, so it waits for its busiest member, or half a timeout. A member also held a request for 50 to 300 ms
  when its freshest answers came from candidates that rank below the epoch's members; no late alert was traced to that.
- **Test:** `test_emergency_leader_that_loses_a_member_between_quakes_keeps_its_turn`.
