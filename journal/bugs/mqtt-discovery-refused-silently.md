# The documented MQTT permissions refused Home Assistant's discovery silently

- **Found by:** the connectors tester (a model).
- **Cause:** The manual omitted `homeassistant/#`, and a broker does not report a refused message of QoS 0.
- **Fix:** The manual lists the topics. Discovery has QoS 1, and a refusal is logged.
- **Cost:** Two round trips per connection.
- **Test:** `test_refused_discovery_is_logged_and_blocks_no_alarm`.
