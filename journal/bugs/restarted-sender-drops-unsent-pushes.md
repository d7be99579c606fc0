# A restarted push sender dropped its unsent messages

- **Found by:** the clients tester (a model), on real processes (7 of 7).
- **Symptom:** If the source needed 2 s or more after a restart, no device got the alarm or cancellation that
  the killed process had queued.
- **Cause:** An action is recorded when it is queued. Only loading a page of recipients resumed it, and only
  for a warning that was known by then.
- **Fix:** Every plan also resumes the recorded actions for which this process has no notification. The stored
  progress keeps accepted messages from repeating. Resuming unconditionally was rejected: it rebuilds every
  area's message at each version, and repeats a message once its progress has been evicted. A rise of the
  intensity is now stored at once, in the other outputs too, so that a restart in a long rupture does not
  sound again.
- **Cost:** A second evaluation of the policy for each alarmed area and version.
- **Test:** `test_unsent_alarm_is_resumed_if_the_source_returns_after_the_copy_has_loaded`, and
  `test_restart_pushes_only_to_the_recipients_whose_message_was_not_accepted` with a late source.
