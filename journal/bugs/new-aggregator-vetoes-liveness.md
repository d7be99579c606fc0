# One restarted aggregator turned sensorless nodes into silent witnesses

- **Found by:** the core tester (a model).
- **Symptom:** with 5 sensors and 19 nodes that are only sirens, an alert took 5 to 7 s if one aggregator had just been restarted or killed.
- **Cause:** a node counted as offline only if all replicas said so, and a new one learns of a missing sensor only from the next heartbeat.
- **Fix:** two replicas suffice, as they do for a pick.
- **Cost:** none measured.
- **Test:** `test_one_restarted_aggregator_does_not_turn_sensorless_nodes_into_silent_witnesses` in `tests/mesh/test_associator.py`.
