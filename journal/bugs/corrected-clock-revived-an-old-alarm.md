# After a phone's clock was corrected, the page showed an old quake as approaching

- **Found by:** the tester of clients and connectors (a model), in Chromium.
- **Symptom:** A phone that had been 20 minutes to a day fast showed a red screen and a countdown 15 minutes after the quake, and sounded at a tap.
- **Cause:** A stored warning keeps its offset from the page's clock, which restarts from the phone's at each load. Only another copy of the alert corrected it.
- **Fix:** The first heartbeat of a gateway that can warn replaces the offset of every stored warning. Until then, an alarm that lies over 30 s in the future is not shown.
- **Limit:** Without a gateway, a clock that was set back by about the alarm's age looks like a prompt reload. That alarm is shown until the page connects, and is silent until a tap.
- **Test:** `test_old_alarm_does_not_return_after_the_phones_clock_is_corrected`.
