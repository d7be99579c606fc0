# A small quake that shares its foreshock's ID is published as a moderate one (open)

- **Found by:** a reviewing tester (a model): an M3.4, 4 s after an M2.6, was published as M5.3 to M5.7.
- **Reproduction:** of 40 such pairs 2.5 to 4 s apart, at 12 to 40 nodes, 10 had one ID, and 3 of those reached M5.6 or M5.7. In those three, the foreshock was located only to 14 km or worse.
- **Cause:** the later shaking continues the foreshock's records. A weak onset with strong shaking seconds later is what a distant, larger quake gives, and the location allows one.
- **Partly fixed:** a record [restarts at a vertical onset](../unexplained-shaking.md) in decaying shaking. With [one fitted score](../separation-score.md), the test's case passes, but about 1 close pair in 20 still shares an ID and is overstated. The same error after a
  [missed quake of a swarm](s-picks-hide-a-weak-quake.md) has become rarer.
- **Test:** `test_small_quake_that_shares_the_id_of_its_foreshock_stays_under_m5` in `tests/seismology/test_separation.py`.
