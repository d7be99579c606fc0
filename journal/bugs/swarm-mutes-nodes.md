# A long swarm muted healthy nodes, and the main shock sounded late or not at all

- **Found by:** the stress tester (a model), with five nodes and a foreshock every 5 s for 7 minutes.
- **Symptom:** the detector never confirmed the main shock. An earlier event absorbed it, and in one run no siren sounded.
- **Cause:** the detector misses some quakes in the coda of others. Their picks counted as chatter, and each later pick renewed the mute, until two to five of the five nodes were muted.
- **Fix:** a pick that half of the other live sites within 15 km share, and at least two, does not count toward a mute. Repeats that the picker's holdoff rules out still do.
- **Result:** with 200 s of that swarm in the replay engine, the main shock had no new alarm in 2 of 24 runs and one after over 1.5 s in 8 before, and in none after.
- **Not tried:** counting the picks of a node that is muted already. A broken sensor coincides with every quake.
- **Cost:** noise that repeats at most sites, such as a thunderstorm, no longer mutes them.
- **Test:** `test_undetected_swarm_mutes_only_a_minority` in `tests/seismology/test_chatter.py`.
