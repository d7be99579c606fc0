# A step of all clocks hid a quake

**Found by:** the core tester (a model).

**Symptom:** After all hosts had stepped by 60 s, a quake 5 s later sounded no siren, or did so 6 to 8 s late.

**Cause:** Old samples undid the step at each node until its next heartbeats. The network ran on two times, and each
tier dropped the picks of the other.

**Fix:** A step of the own clock or of a peer renews all samples, and an idle node reads its clock every second.
Aggregators no longer repeat picks that a forward step has made old. If the hosts step many seconds apart, an early one
can still lag until its next heartbeat, at most 24 s.

**Cost:** One wake-up a second.

**Test:** `test_quake_just_after_a_step_of_all_clocks_alerts_in_time` in `tests/mesh/test_clocks.py`.
