# One host's DNS timeouts blocked all outputs

- **Found by:** the clients tester (a model).
- **Symptom:** Healthy outputs missed alarms while another output's name did not resolve.
- **Cause:** libuv runs two lookups at a time, and abandoned ones stayed in its queue.
- **Fix:** Outputs and subscriptions resolve in one thread per lookup. MQTT outputs get enough executor threads to
  connect independently.
- **Cost:** One thread per open lookup.
- **Test:** `tests/gateway/test_connector.py`.
