# An MQTT broker without retained messages got no alarm

- **Found by:** the clients tester (a model), with Mosquitto's `retain_available false`, which MQTT 5 permits.
- **Cause:** The broker refused every connection, because its will was retained.
- **Fix:** After that refusal, the output retains nothing until the gateway restarts.
- **Second fix:** A restart during a quake then repeated the gateway's own alarm, as the tester who reviewed the fix (a model) showed. The sent log's key
  named the version, and the first after the restart is another. It now names the warning.
- **Cost:** On such a broker, discovery and the record of sent alarms reach only the clients that are connected.
- **Test:** `test_broker_without_retained_messages_gets_each_alarm_once`, `test_restart_during_a_quake_repeats_no_alarm_that_the_broker_has_not_retained`.
