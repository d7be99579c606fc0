# After a power cut, a merge sounded sirens 81 s after the quake

- **Found by:** the history tester (a model), on real processes.
- **Symptom:** A quake got two IDs just before a power cut. The nodes booted 70 s later with their clocks at the time of the cut. Those that had missed the quake sounded.
- **Cause:** Restored certificates are announced as expired. The committee merged them, and the members that counted the votes announced the new version as live.
- **Fix:** Those members mark a merge as expired if every ID that it links is. Receivers still believe any sender that calls it live, so one sender suppresses no warning.
- **Limit:** One member of release 0.2 that counts the votes still revives it.
- **Cost:** None.
- **Test:** `test_merge_starts_no_warning_after_clocks_have_stopped_during_a_power_cut`.

**Later:** Members of release 0.2 are refused, which ends the limit. See [one warning state](../warning-state.md).
