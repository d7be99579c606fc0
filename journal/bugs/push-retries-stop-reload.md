# Push retries stopped the reload of subscriptions

- **Found by:** the connectors tester (a model).
- **Symptom:** While one service failed, new subscribers of another got no alarm.
- **Cause:** Key preparation, and the reload behind it, waited for a pause in all requests.
- **Fix:** Only first attempts count as busy.
- **Test:** `test_retries_do_not_stop_the_reload_of_subscriptions`.
