# The page hid or misplaced a cancellation

**Found by:** the tester of the resident's page (a model), in Chromium

**Symptom:** A drill took the screen when a real alarm was cancelled. Another warning's cancellation appeared when a
real alarm ended, with nothing to identify it.

**Cause:** Any active warning outranked any cancellation, and whatever was hidden surfaced later.

**Fix:** A drill or another warning's cancellation that begins before a real alarm's 3 minutes have ended stays in the
list. A cancellation names the time of its warning.

**Cost:** None known.

**Test:** `test_any_sequence_of_events_shows_only_what_is_true`, whose model had expected the drill.
