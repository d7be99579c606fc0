# During a partition, a shared alarm was cancelled under the other side's ID

- **Found by:** the connectors tester (a model).
- **Symptom:** ntfy kept the alarm beside the cancellation, and no MQTT cancellation named it.
- **Cause:** Gateways matched the other side's ID by its onset only for alarms.
- **Fix:** If the topic has no alarm under the warning's own IDs, the cancellation replaces the matching one on ntfy, and lists it
  in `linked_event_ids` on MQTT.
- **Test:** `test_cancellation_names_the_alarm_of_the_other_side_of_a_partition`.
