# Timed-out MQTT connections stayed open

- **Found by:** the connectors tester (a model).
- **Symptom:** Attempts during a broker's pause used up its connection limit.
- **Cause:** aiomqtt does not close the socket when CONNACK times out.
- **Fix:** The output closes it after every attempt.
- **Test:** `test_connection_that_the_broker_never_acknowledges_is_closed`.
