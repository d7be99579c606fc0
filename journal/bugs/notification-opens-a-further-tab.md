# A click on a notification opened a further tab

- **Found by:** a tester (a model), by reading. Shown in Chromium.
- **Symptom:** Each click added a tab, and every tab sounds an alarm.
- **Cause:** The service worker never looked for an open page.
- **Fix:** It focuses one if there is one.
- **Test:** `test_click_on_a_notification_opens_the_page_only_if_no_tab_has_it`.
