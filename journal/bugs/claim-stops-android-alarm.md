# A second gateway's claim stopped an Android phone's alarm

- **Found by:** the tester of outside services (a model), against the source of ntfy 2.41 and of its Android
  app 1.27.
- **Symptom:** With one `[[ntfy]]` table on two gateways, the slower one's claim followed the alarm in 13 of
  13 drills at 150 ms. The app stops its looping sound at any `message_clear`, and a claim is one. Conversely,
  the app kept ringing after a cancellation on an area's topic, and after the replacement at 3 minutes, since
  neither is a clear.
- **Cause:** Claims and the server's check were assumed to be invisible on a phone, and a replacement to end
  the sound.
- **Fix:** Claims and checks use a second topic, with the suffix `-gateways`. The residents' topic gets one
  clear, once all its alarms are cancelled or 3 minutes old and no alert is live. That clear has its own
  sequence ID, because the app's poller keeps only the newest event of an ID, by whole seconds, and could hide
  the cancellation. A scheduled message as the claim was rejected: it is delivered in the end, or must be
  deleted, which stops the sound too.
- **Cost:** The token needs access to the second topic. A message costs four requests instead of three, on up
  to three topics of a limited server, and the clear two. No phone was run; the app's behavior is from its
  source.
- **Test:** `test_claims_and_checks_never_reach_a_phone`,
  `test_cancellation_stops_the_sound_only_when_no_other_alarm_is_current` and
  `test_sound_of_an_old_alarm_is_stopped`. Two older tests that wrote or awaited a claim now do so on the
  second topic.

**Second fix.** A tester (a model) restarted the only gateway after the cache had dropped the alarm, and no clear followed. The gateway now also takes the time from
the scheduled replacement: `test_restarted_gateway_stops_an_alarm_of_which_only_the_replacement_is_cached`.
