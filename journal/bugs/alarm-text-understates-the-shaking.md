# An alarm's text could announce weak shaking

- **Found by:** the second clients tester (a model), by reading the code.
- **Symptom:** Push, ntfy and CAP described the source's estimate alone, although the alarm could come from
  observed shaking or an earlier, larger version.
- **Cause:** Only the page had a floor from the signed area.
- **Fix:** The texts use the page's rule: at least the signed intensity less 1.
- **Cost:** None.
- **Test:** `test_alarm_from_a_wider_area_does_not_announce_weak_shaking`.
