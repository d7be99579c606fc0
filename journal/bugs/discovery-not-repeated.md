# Home Assistant got no discovery after its start

- **Found by:** the tester of outside services (a model), with Mosquitto.
- **Symptom:** On a broker without retained messages, a Home Assistant that started after the gateway never
  learned of the alarm entity.
- **Cause:** The discovery was published once for each connection.
- **Fix:** On such a broker, the gateway repeats it at each `online` on `homeassistant/status`. It does not
  subscribe elsewhere, since a broker may disconnect a client for a subscription that its older rules forbid.
- **Cost:** None.
- **Test:** `test_discovery_is_repeated_when_home_assistant_starts`.
