# Gateways said that they could warn when no quorum could exist

- **Found by:** the clients tester (a model), on real processes and in Chromium (4 of 4).
- **Symptom:** With four working sensors at two sites, or too few outside quarantine, an M5.5 raised no alert.
  Yet `can_warn` was true, the silent test passed, MQTT said `online`, and the page was ready.
- **Cause:** The silent test counted the sensors that answered, without their sites or quarantine. MQTT
  ignored the coverage.
- **Fix:** `can_warn` and the silent test also need a quorum among the surveyed sensors. A site on the border
  of two areas no longer counts twice there. MQTT is `offline` for a position whose coverage is lost.
  Requiring a covered area instead was rejected: four distant sensors can still warn, though too late to count
  as coverage.
- **Cost:** After sensors return, `can_warn` can follow up to 5 s later, at the survey's next round.
- **Test:** `test_network_without_a_possible_quorum_cannot_warn` and
  `test_status_is_offline_while_the_sensors_near_the_position_are_down`.
