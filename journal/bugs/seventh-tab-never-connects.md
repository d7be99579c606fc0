# The seventh tab of the page never connected

- **Found by:** the connectors tester (a model).
- **Symptom:** The tab in front said "Not connected", and showed no alarm.
- **Cause:** Each tab held one of the browser's six HTTP/1.1 connections to the gateway.
- **Fix:** Tabs tell each other when they were last used, and only the latest four connect.
- **Tried:** Ranking by use alone let four silent tabs disconnect the one that could sound, as a tester (a model) found. The latest tab
  with sound now always connects.
- **Cost:** If those crash, an older hidden tab returns after up to 75 s and one reconnection delay.
- **Test:** `test_seventh_tab_is_warned`, `test_silent_tabs_do_not_disconnect_the_one_that_can_sound`.
