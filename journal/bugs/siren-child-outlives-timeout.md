# A siren's player outlived its timeout

- **Found by:** the sensors tester (a model).
- **Symptom:** A script's child process kept sounding after `timeout_s`.
- **Cause:** Only the script was killed.
- **Fix:** The command has its own process group, which is killed at the timeout and when the node stops.
- **Cost:** Stopping the node now ends a running command outside systemd too.
- **Test:** `test_timeout_kills_the_children_of_the_command`.
