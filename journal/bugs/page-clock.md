# A bad clock sample made the page miss or repeat an alarm

**Found by:** the tester of the resident's page (a model), in Chromium

**Symptom:** A forward step of the phone's clock hid a live alert. After a pause an old alert sounded, and a late reply
shifted the countdown by 5 s. A gateway with a slow clock made a finished alarm sound again.

**Cause:** The offset was the best of three heartbeats on the wall clock, dated when they were read. The end of an alarm
was not recorded.

**Fix:** Samples use the monotonic clock and last 60 s, and a connection's round trip bounds the earlier estimate. A
step, a sleep or a long pause closes the connection before its buffer is read. So does an alert that the gateway calls
live and the page does not, and the replay decides. Ends are recorded.

**Cost:** One reconnection after a step of the clock.

**Test:** `test_delayed_heartbeats_do_not_set_the_clock_back`,
`test_live_alert_sounds_after_a_forward_step_of_the_clock`,
`test_finished_alarm_does_not_return_with_a_slow_gateway_clock`

**After review:** The tester of this fix (a model) found two regressions. A phone that woke offline resumed its
countdown, and a slow request let a fast phone's clock count as a sample. Without a connection the page now uses the
wall clock with the last offset, and only the gateway's times are samples. It also found that no test covered the expiry
check any more; one does again.

**Since replaced:** the estimate no longer decides whether an alert sounds. See [the page's journal](../resident-page.md#one-policy-and-deadlines).
