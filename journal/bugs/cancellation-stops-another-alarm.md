# Cancelling a drill stopped a real alarm

- **Found by:** a tester (a model), by reading the code.
- **Symptom:** `cancel_command` ran at once, whatever else was sounding.
- **Cause:** The state was per warning, but all warnings share one siren.
- **Fix:** The command waits while another real, uncancelled alarm may be sounding. An alarm waits up to 0.5 s for a
  `cancel_command` that is already running.
- **Tried or rejected:** Dropping the cancellation would leave a latch on for good.
- **Cost:** A cancellation can be up to `timeout_s` late, because a command that has exited may have latched the siren.
- **Test:** `test_cancellation_waits_for_another_real_alarm`.
