# A drill with a mistyped sign reported success

**Found by:** the tester of the operator's tools (a model), following the docs

**Symptom:** With longitude 122.2 for -122.2, none of five sirens sounded, and the command exited 0.

**Cause:** Only members' positions were compared with the network's extent.

**Fix:** A drill is refused if its epicenter is distant, or has a wrong sign or order, and no node would reach the
default threshold. A weak local drill is still allowed, as a silent test.

**Cost:** None.

**Test:** `test_drill_that_is_too_distant_to_sound_is_refused`
