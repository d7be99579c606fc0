# A cancellation stopped the wrong playback of the built-in outputs, or none

- **Found by:** the mesh tester (a model), on real processes.
- **Symptom:** With `duration_s = 90`, cancelling a later event ended a real alarm 50 s early. A drill within 5 minutes of an alarm could not be cancelled. Cancelling an earlier alarm stopped the current drill.
- **Cause:** The built-in outputs used the rules for a command that may latch a siren for `timeout_s`.
- **Fix:** They have two rules of their own. A cancellation acts only if it covers the last playback, or after a restart, if no later warning is open. It waits only until each open real alarm has had its `duration_s`.
  The later playback has the same sound, and so stands in for the alarm that it replaced.
- **Cost:** An interrupted drill is not resumed.
- **Tests:** `tests/node/test_siren_playback.py`. `test_late_cancellation_of_a_drill_is_not_spoken_after_a_real_alarm` no longer asserts that the cancellation is pending for 300 s; it still asserts that nothing is spoken or switched.
- **Reproduction:** Its stand-in for `aplay` reads the node's number from `--device`, and now takes only the digits, since the device is wrapped in `plug`.
