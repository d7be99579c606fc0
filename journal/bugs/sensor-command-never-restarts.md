# A blocked sensor command was never restarted

- **Found by:** the sensors tester (a model).
- **Symptom:** No restart in 150 s, when the reader ran under `timeout`.
- **Cause:** The reader had its own process group, survived the kill, and kept open the pipe whose end the node awaited.
- **Fix:** The whole session is killed, and the node closes the pipe itself and waits at most 2 s.
- **Cost:** None.
- **Test:** `test_command_with_a_child_in_another_process_group_is_restarted`.
