# A drill with a mistyped sign reported success

**Found by:** the tester of the operator's tools (a model), following the docs

**Symptom:** With longitude 122.2 for -122.2, none of five sirens sounded, and the command exited 0.

**Cause:** Only members' positions were compared with the network's extent.

**Fix:** A drill is refused if its epicenter is distant, or has a wrong sign or order, and no node would reach the
default threshold. A weak local drill is still allowed, as a silent test.

**Cost:** None.

**Test:** `test_drill_that_is_too_distant_to_sound_is_refused`

**After review:** The operator's tester (a model) found that an M5 drill 45 km away exited 0 without a siren or a
notice, although the docs said that it is refused. Refusing every weak drill would break silent tests, and sirens with a
lower threshold. The command now says before its confirmation that no siren will sound. Test:
`test_drill_that_is_too_weak_to_sound_says_so`.
