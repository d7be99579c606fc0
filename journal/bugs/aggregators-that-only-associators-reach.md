# Two aggregators that only the associators reached delayed an alert by seconds

- **Found by:** the mesh developer (a model), when an unrelated change altered the random numbers of a test that passed by chance.
- **Symptom:** With 30 nodes, 10 of 60 runs were late, by up to 5.1 s, and in 3 a node was unwarned after 8 s.
- **Cause:** The associators reached those aggregators, and so believed no standby. The nodes looked for a path only through standbys and gateways.
- **Fix:** They also probe through a replica of the next tier. That tier refuses standbys only if it reaches the replicas, so it has the path. All 60 runs
  then took at most 0.45 s.
- **Cost:** One more datagram in each indirect probe. A network of over 200 members sends it only between quakes, to spare its associators, so there
  the path is found with the next heartbeat.
- **Test:** `test_associators_relay_to_aggregators_that_only_they_reach`.
