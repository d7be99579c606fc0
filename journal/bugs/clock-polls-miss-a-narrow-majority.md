# A network stayed on two times after many clocks had stepped

- **Found by:** the checks' developer (a model), with seeds from 3,000,000,000 on, and the history tester (a model).
- **Symptom:** With 12 of 30 clocks stepped, the quake was missed or a node unwarned in 5 of 60 runs, and 2 were late. With all clocks stepped over 1 to 8 s, 1 of 60
  was missed and 5 were late.
- **Cause:** A node kept 15 samples, so each poll replaced the last, and a lead of 8 to 7 ended the polling. A node that stepped before its peers was outvoted,
  and did not ask them again.
- **Fix:** Up to 45 samples since the last step add up, polls prefer new peers, and they continue until one time leads by eight. For 20 s after its own step, a
  node keeps asking while it is outvoted or undecided. The first class then had no failure in 60 runs, and the second one alert after 1.9 s.
- **Tried:** The larger store alone made the second class worse: 4 of 60 were missed, because more stale samples outvoted the new time.
- **Clocks that share one error from their start:** see [undecided-clock-poll](undecided-clock-poll.md).
- **Cost:** An outvoted node sends up to 14 more rounds of at most 45 heartbeats after its step. Where no time can lead by eight, as with two wrong
  clocks among 12 members, nodes keep polling 15 peers, at most every 7 s, until those clocks are repaired (by reading).
- **Test:** `test_polls_add_up_to_a_narrow_majority` and `test_all_members_follow_a_step_that_their_hosts_make_seconds_apart`.
