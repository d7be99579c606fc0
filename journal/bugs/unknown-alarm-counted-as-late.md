# An alarm with an unknown time counted as late

- **Found by:** the user tester and the console tester (models).
- **Symptom:** The public report had 2 sirens that sounded and 0 before the S wave, where the operator read 2 and 2.
- **Cause:** Sirens whose time is withheld, and pages without a position, were in one count but could not be in the other.
- **Fix:** `timed_count` says how many could be judged, and `before_s_wave_count` is `null` if none could. The console shows "unknown", or "3 of 4 known".
- **Cost:** Programs must accept `null`.
- **Test:** `test_siren_whose_time_is_withheld_is_not_counted_as_late`.
