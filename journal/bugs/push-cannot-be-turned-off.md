# Notifications could not be turned off while the catalog was down

- **Found by:** the clients tester (a model), by reading. Shown in Chromium.
- **Symptom:** After a failed registration at a page load, the button offered only "Turn on notifications", although they still arrived.
- **Cause:** The button followed the last attempt, and not the resident's choice.
- **Fix:** It follows the saved choice.
- **Test:** `test_notifications_can_be_turned_off_while_the_catalog_is_down`.
