# A phone was told that notifications were on although the catalog had failed

- **Found by:** the second clients tester (a model) (2 of 2).
- **Symptom:** The registration got 503, but the device had already shown "Notifications are on."
- **Cause:** The message that proves an endpoint precedes the write, and had the page's text for success.
- **Fix:** It now says that notifications are being set up, and refers to the page, which shows the result.
  Writing first was rejected, since it would store endpoints that no service has accepted.
- **Cost:** None.
- **Test:** `test_device_is_not_told_that_notifications_are_on_before_they_are`.
- **Reproduction:** The tester's script still exits 1, because it counts that message whatever its text. Its output shows the new title.
