# An MQTT broker without retained messages got no alarm

- **Found by:** the clients tester (a model), with Mosquitto's `retain_available false`, which MQTT 5 permits.
- **Cause:** The broker refused every connection, because its will was retained.
- **Fix:** After that refusal, the output retains nothing until the gateway restarts.
- **Cost:** On such a broker, discovery and the record of sent alarms reach only the clients that are connected.
- **Test:** `test_broker_without_retained_messages_gets_each_alarm_once`.
