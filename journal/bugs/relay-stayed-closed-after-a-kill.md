# A relay stayed closed after the node was killed

- **Found by:** the tester of outside devices (a model).
- **Symptom:** After SIGKILL to the node and its children during an alarm, the restarted node never opened the relay.
- **Cause:** Only the player opened it, in a `finally`.
- **Fix:** The driver opens it at its start, and whenever a signal has killed the player. It takes the players' lock for that, so an alarm that has outlived its node plays on. The unit opens the documented relay after any stop.
- **Cost:** One write at each start. The unit's line was not run under systemd.
- **Tests:** `test_relay_opens_at_the_start_and_after_its_player_is_killed` and `test_start_leaves_the_relay_to_an_alarm_that_outlived_the_node`. That file's fixture now sets the write at the start aside, so its other cases keep their sequences.
- **Failed:** Opening the file without blocking in the player too. A named pipe whose reader was between two opens then lost the `1` of an alarm that interrupted a drill, as a tester of the fix (a model) showed.
  Only the node's own write is now non-blocking, and it is retried. See `test_relay_that_is_a_named_pipe_waits_for_its_reader`.
