# A phone lost its push subscription silently

- **Found by:** a tester (a model), by reading. Shown in Chromium.
- **Symptom:** If the gateway or catalog was down when the browser replaced a subscription, the new one was never registered.
- **Cause:** The service worker, and the page at its load, each tried once.
- **Fix:** The worker retries for 150 s and through Background Sync, and the page for as long as it is open. Since a browser can stop
  the worker at any time, the first failure shows a silent notification, which a success closes.
- **Test:** `test_replaced_subscription_is_registered_after_an_outage`.
