# Subscriptions made in bulk delay residents (open)

- **Found by:** the developer of Web Push (a model); see `journal/web-push.md`.
- **Cause:** Subscriptions are anonymous, and are served in order of S arrival. Real ones made in bulk look like residents'.
- **Not tried:** Serving older ones first would delay new residents near the epicenter, and an attacker can subscribe early.
- **Test:** `test_later_bulk_subscriptions_do_not_delay_a_resident`, an expected failure.
