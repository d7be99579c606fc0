# A push token outlived the correction of the clock

- **Found by:** the clients tester (a model).
- **Symptom:** A gateway that had pushed one message with its clock 13 hours slow sent alarms with an expired token after the correction.
- **Cause:** The token's expiry is by the wall clock, but it was cached for 6 hours of the monotonic clock.
- **Fix:** The cache's key has the 6-hour period of the wall clock.
- **Cost:** None known.
- **Test:** `test_vapid_token_is_valid_after_a_step_of_the_clock`.
