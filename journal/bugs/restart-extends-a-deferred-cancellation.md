# A restart began a cancellation's wait again

**Found by:** a tester of the siren's repairs (a model).

**Symptom:** With `timeout_s = 90`, a drill was cancelled 20 s after a real alarm. Five nodes stopped their latched
sirens at 90 s, and two that had restarted at 151 and 171 s (2 of 2 runs).

**Cause:** A restored alarm is dated from the cancellation's receipt, as if that had just been issued.

**Tried and undone** (19d156c): Dating a restored alarm from its alert's issue, on the clock that the peers agree on. A tester (a model) stepped the whole
network's clock forward by 600 s, as NTP does after an outage. Seven restarted nodes then let a drill's cancellation stop a real alarm after 17 to 19 s instead of 70.

**Fix:** The history stores each command's start on the monotonic clock, with the host's boot ID. A restart of the node within that boot keeps the exact wait.

**Open:** After a reboot of the host, or for an alarm that was not recorded, only the wall clock could give the age, and its steps look like elapsed time. The node
then waits too long, by at most `timeout_s`, and does not risk ending a real alarm early.

**Test:** `test_restart_does_not_change_the_wait_for_an_earlier_alarm`. The case of a reboot is expected to fail.

**Later:** The peers supply the alert's age, so a reboot no longer matters (`test_only_its_age_decides_whether_an_earlier_boots_alarm_needs_the_siren`). See [one warning state](../warning-state.md).
