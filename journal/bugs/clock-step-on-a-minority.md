# A clock step on a minority of the nodes hid a quake

- **Found by:** the core tester (a model), with real processes.
- **Symptom:** The clocks of the five committee members of 12 nodes stepped back 40 s. A quake 2.6 s later warned nobody, in 6 of 7 runs.
- **Cause:** After a step, a node asked only its usual peers, which hold the same few roles and had mostly stepped too. Any eight recent samples
  ended the doubt, however they were split.
- **Fix:** A step also makes a node ask 15 random members, drawn without replacement. It stays in doubt until eight recent samples support its time.
  The tester's script then passed, in one run.
- **Cost:** 15 heartbeats instead of 8 for each such poll. A node whose three aggregators have all stepped follows them until that poll is answered,
  about 0.2 s.
- **Test:** `test_quake_after_a_step_of_a_large_minority_of_the_clocks_alerts_in_time`. All 10 cases fail without the fix.
