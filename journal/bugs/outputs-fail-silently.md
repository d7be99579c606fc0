# Outputs that could not warn looked healthy

- **Found by:** testers (models).
- **Symptom:** A longitude without its minus sign silenced an output, whose MQTT status was `online`. A push service's 403 reached only the resident's browser.
  A broker with a maximum QoS of 0, or one that refuses empty client IDs, got no alarm.
- **Cause:** Outputs had no status. The MQTT client ignored the CONNACK's limit, and left its ID to the broker.
- **Fix:** Each output reports its problem to the log, `/health` and, after a minute, the operator. Both MQTT clients send an ID, and the output obeys the limit.
- **Tried:** The first check refused positions 50 km outside the network, where a town gains the most time. It now needs other signs to fit, or 400 km.
- **Rejected:** Reporting every 403. A subscription for another key gets one too, and anyone can register that.
- **Test:** `test_position_far_from_the_network_is_reported`, `test_refused_vapid_token_reaches_the_operator`, `test_restrictive_broker_gets_one_alarm`.
