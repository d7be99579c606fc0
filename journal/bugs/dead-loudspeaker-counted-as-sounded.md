# A dead loudspeaker counted as sounded, and its failure named no cause

- **Found by:** a tester in the role of an organizer (a model), and the tester of outside devices (a model) for the sample format.
- **Symptom:** With `relay_powers_amplifier` and no sound card, a school's drill had `sounded_count` 1. After a cancellation, `node status` still said `siren ok`. After a full run it
  said only "the command exited with code 1". An ALSA device without conversions, such as `hw:`, played nothing.
- **Cause:** The player's exit code was its only report, and it came after `duration_s`, or never if the run was stopped. A failed cancellation was only logged. The sounds are 8-bit mono.
- **Fix:** The player prints each failure at once, with `aplay`'s last line, and says when nothing can be heard. The driver reads that pipe. A failed cancellation is a failure too. The device is wrapped in ALSA's `plug`.
- **The same mistake elsewhere:** A drill that did not start, because a real alarm was playing, had that alarm's receipt. It is now `silent`.
- **Cost:** `test-siren` clears the failure of a `cancel_command` without running that. A player that fails in the middle of an alarm counts as silent.
- **Tests:** `tests/node/test_siren_outputs.py`. Its assertions of "exited with code 1" now name the output and the cause, and the fake ALSA configuration defines `plug` as the real one does.
