# The second gateway's push let the alarm leave the screen

- **Found by:** the connectors tester (a model).
- **Cause:** The silent duplicate replaced the notification without `requireInteraction`.
- **Fix:** Every live notification has it.
- **Test:** `test_second_gateways_push_leaves_the_alarm_on_the_screen`.
