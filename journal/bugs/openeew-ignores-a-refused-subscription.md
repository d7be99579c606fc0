# An OpenEEW input never repeated a subscription that the broker had refused

**Found by:** the tester of the clients (a model).

**Symptom:** The node had no samples 70 s after the broker allowed the topic again, and had logged nothing.

**Cause:** The input ignored the reason code in SUBACK.

**Fix:** A refusal is logged, and the input reconnects with its usual backoff. A gateway still continues after one, because it must publish alarms to a broker that lets it only write.

**Test:** `test_input_reconnects_at_once_after_a_subscription_has_failed`
