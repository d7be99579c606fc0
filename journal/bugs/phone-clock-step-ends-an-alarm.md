# A forward step of the phone's clock ended an alarm for good

- **Found by:** the connectors tester (a model).
- **Symptom:** The red screen and the sound ended before the shaking, and did not return with the gateway's time.
- **Cause:** A step looks like a sleep until the page has reconnected, and the page recorded the end at once.
- **Fix:** After a step, the replayed alert sets its warning's time again, if it is live or its gateway can warn.
- **Cost:** The alarm pauses during the reconnection.
- **Test:** `test_forward_step_of_the_phones_clock_does_not_end_an_alarm`.
