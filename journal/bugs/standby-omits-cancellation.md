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
- **Open for Web Push:** 4 of 8 alarmed phones got no cancellation. No fix was tried. The mesh would have to keep an event's strongest
  version, or a gateway would have to push the cancellation to areas that were never alarmed.
  `test_gateway_that_missed_a_stronger_version_cancels_where_that_sounded` is expected to fail.
- **Limit:** Web Push and webhooks cannot be read, so there only the gateway's own history decides. An MQTT broker keeps the
  record of an alarm for 15 minutes.
- **Open for MQTT** once that record is gone: 6 of 10 topics got no cancellation after a broker's restart.
  `test_gateway_that_missed_an_alarm_cancels_it_although_the_broker_has_no_record` is expected to fail.
