# Both sides of a partition sounded on a shared ntfy topic

- **Found by:** the connectors tester (a model), in 1 of 4 partitions. Each gateway also had a topic of its own.
- **Symptom:** The shared topic got an alarm under each side's event ID.
- **Cause:** A gateway published a quake's onset once per server, on the topic whose alarm was accepted first. If the other gateway did not read
  that topic, it could not match the two IDs.
- **Fix:** The onset follows the alarm on every topic. The first is always sent, and the others while the server has requests beyond the reserve
  for alarms.
- **Rejected:** ntfy has no hidden field that could carry the onset in the alarm itself. Release 0.2 compares sequence IDs, so they cannot.
- **Cost:** One more request per topic and quake. At a server that limits the gateway, from about nine topics on, only the first is sent. There,
  the gateways must have the same topics: the other markers would take the requests of an aftershock's alarms.
- **Test:** `test_sides_of_a_partition_sound_once_although_the_first_alarm_is_on_another_topic`.

An alarm that starts within a round trip of the other side's is still doubled: [no conditional publish exists](two-gateways-send-one-alarm.md).

**Since replaced.** The onset is part of the [claims](../output-claims.md), which precede the alarm, so neither that race nor the markers remain:
`test_two_gateways_sound_once_on_20_topics_of_a_limited_server`.
