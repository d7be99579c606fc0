# A push alarm waited for its icon

**Found by:** the second tester of the page's fixes (a model)

**Symptom:** With the page's gateway paused, a live push alarm appeared after 90 s instead of 0.3 s (load average 21 to
31).

**Cause:** The browser downloads a notification's icon first, and not from the service worker's cache.

**Fix:** Notifications have no icon.

**Cost:** They show the browser's default icon.

**Test:** `test_push_message_from_two_gateways_sounds_once`
