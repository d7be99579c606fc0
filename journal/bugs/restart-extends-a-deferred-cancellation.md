# A restart began a cancellation's wait again

**Found by:** a tester of the siren's repairs (a model).

**Symptom:** With `timeout_s = 90`, a drill was cancelled 20 s after a real alarm. Five nodes stopped their latched
sirens at 90 s, and two that had restarted at 151 and 171 s (2 of 2 runs).

**Cause:** A restored alarm is dated from the cancellation's receipt, as if that had just been issued.

**Fix:** Once the peers agree on the time, a restored alarm is dated from its alert's issue on their clock. Until then the earlier limit
applies, because a board without a clock battery could stop a real alarm early.

**Cost:** A node that received the alert late, and then restarted, stops that much earlier than it would have without the restart: at most 30 s.

**Test:** `test_restart_does_not_extend_the_wait_for_an_earlier_alarm`
