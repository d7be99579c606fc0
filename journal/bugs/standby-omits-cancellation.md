# A gateway that missed an alarm omitted its cancellation

- **Found by:** the clients tester (a model).
- **Symptom:** One gateway alarmed 40 ntfy and 40 MQTT topics while the other was off, and then stopped. The other cancelled
  on only 18 and 11 of them.
- **Cause:** A returning gateway gets only the newest version, which can be weaker than those that sounded. It ignored the
  alarms that it read on the topics.
- **Fix:** An alarm on the topic counts as possibly sounded, also if the cancellation arrived first. A new alarm is not ended
  by an earlier cancellation.
- **Cost:** None measured.
- **Test:** `test_gateway_that_missed_an_alarm_cancels_it_where_the_topic_has_it`.
- **Second fix:** That left Web Push (4 of 8 alarmed phones got no cancellation), and MQTT once the broker had lost its record (6 of 10 topics). Every version
  now signs the area of all earlier ones, and the warning policy cancels there: `test_gateway_that_missed_a_stronger_version_cancels_where_that_sounded`,
  `test_gateway_that_missed_an_alarm_cancels_it_although_the_broker_has_no_record`.
