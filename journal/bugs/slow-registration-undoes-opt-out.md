# A slow registration turned notifications on again

- **Found by:** the clients tester (a model).
- **Symptom:** A resident turned notifications off while the page was registering again. It then said "on", and subscribed at
  the next load.
- **Cause:** The request that ended last set the state.
- **Fix:** A request that ends after the resident has chosen otherwise repeats that choice.
- **Cost:** None.
- **Test:** `test_slow_registration_does_not_turn_notifications_on_again`.
