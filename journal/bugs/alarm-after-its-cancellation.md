# A second gateway sounded an alarm after reading its cancellation

- **Found by:** the clients tester (a model), on ntfy (3 of 3) and MQTT (2 of 2).
- **Symptom:** A chained gateway that had lost its uplink returned, read the topic, and published the
  cancelled alarm again.
- **Cause:** An alarm counted as missing unless the topic's last message for its ID was an alarm.
- **Fix:** A cancellation of the version's ID on the topic also satisfies it, unless it precedes the version
  or this gateway knows a cancellation in the warning. In those cases it ended another ID, and the alarm may
  be a real quake's. With shared claims, another gateway's claim of a cancellation makes this one read the
  topic.
- **Cost:** None.
- **Test:** `test_gateway_that_missed_a_cancellation_sends_no_alarm_after_it`.
