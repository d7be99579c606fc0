# Open: a long rupture under a city can get a second ID

- **Found by:** `benchmarks.quakes.identity`.
- **Symptom:** 2 of 80 simulated quakes of M6.2 or more, at 5,000 to 6,000 nodes, got a second ID, after 6 and 14 s. They are an M7.5 and an M7.4.
- **Cause:** the early magnitude is about 1 too low, so the rupture outlasts the duration that it allows.
- **Tried:** any duration for a rupture that has not decayed in 6 s. That did not repair the first case, and raised the swarm quakes without an ID
  from 28 to 73 of 533. A bound of 2σ for such a rupture was kept, but repairs neither. Both cases have one ID with the [coda
  weights](noise-in-a-coda.md), but the cause remains: a tester (a model) found an M6.4 with a weak start that gets two with those weights and had one before.
  Of 150 new quakes under 300 to 3,000 nodes, none has a second ID with either.
- **Test:** `test_long_rupture_under_a_city_gets_one_id` passes. `test_rupture_with_a_weak_start_under_a_city_gets_one_id` is expected to fail.
