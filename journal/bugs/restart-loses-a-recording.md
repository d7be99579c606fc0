# A restart lost most of a recording

- **Found by:** the storage tester (a model).
- **Symptom:** A node that restarted 5 s after the P wave kept 19 of 90 s, and one that was killed after 27 s kept
  nothing. A recording with such a gap was also the first to be deleted.
- **Cause:** The first save waited for a free-running timer, samples after a restart were discarded, and an unknown peak
  ranked as 0.
- **Fix:** A recording is saved at the alert, every 28 s and at shutdown. An unfinished one is continued after a boot.
  Without a peak, it ranks by the samples that it has.
- **Cost:** One more write for each quake.
- **Test:** `test_recording_is_saved_at_the_alert_and_continued_after_a_power_cut` and
  `test_strong_recording_with_a_gap_outlasts_a_weak_one`.
