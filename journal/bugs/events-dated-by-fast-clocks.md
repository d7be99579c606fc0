# After all clocks stepped back, an event could not be cancelled, and can hide a quake

- **Found by:** the history tester (a model).
- **Symptom:** All clocks are fast during a quake, and are then corrected. After a step of an hour, `network cancel` failed for its event. After a step
  of 45 s, a second quake that fell within seconds of the first one's wall time warned nobody.
- **Cause:** Members dropped the cancellation, because its evidence lay over 60 s in the future. Events are matched by their onsets on the wall clock.
- **Fix:** A cancellation's evidence may lie in the future. It warns nobody, and its issue time is still checked.
- **Fix for the second quake:** It gets a new ID and a higher [count of clock steps](../alert-age.md#a-step-back-over-an-alert).
- **Cost:** None.
- **Test:** `test_event_is_cancelled_after_all_clocks_have_stepped_back_by_an_hour` and `test_second_quake_warns_after_all_clocks_have_stepped_back`.
