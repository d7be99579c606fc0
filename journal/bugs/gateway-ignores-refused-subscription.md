# After a refused MQTT subscription, two gateways sent every alarm twice

- **Found by:** a tester of the gateway's fixes (a model).
- **Symptom:** The broker refused subscriptions for 3 s as the gateways connected. Alarms were doubled for as long as the
  connections lasted, without a log line.
- **Cause:** The output ignored the reason codes.
- **Fix:** It logs the refusal, keeps sending, and subscribes again every 5 s.
- **Cost:** An account that may only write makes one more request every 5 s.
- **Test:** `test_refused_subscription_is_retried`.
