# ntfy's default limits lost and doubled alarms

- **Found by:** the clients tester (a model).
- **Symptom:** On 12 topics, the fifth alarm in a minute reached 5. On 40 topics, two gateways both sent to up to 20.
  Just after a start, 56 topics had no request left for a quake.
- **Cause:** Replacements and announcements used the 60 requests of the server's burst. Each topic had a subscription, and
  the server allows 30.
- **Fix:** Topics share a subscription and a poll. Announcements and early replacements use only requests beyond a reserve
  for five alarms. Explanations, due replacements and polls leave one more quake's worth. A gateway that has not
  announced itself on a topic sends there as a standby.
- **Tried:** A reserve that ignored queued alarms lost 6 of an aftershock's 20, because the first topics spent it
  while the others still waited. Two unannounced gateways with random delays doubled alarms, as a tester (a model) found. The one
  that announced itself last, on any topic, then waited 0.23 s. That was less than a distant primary needs, and the clients tester (a model) got two
  alarms on 5 of 14 topics. It now waits 0.7 s, as any standby does at least, and the other 0.7 s longer than usual,
  but not behind release 0.2 (`test_standby_does_not_wait_longer_for_a_primary_of_release_0_2`).
- **Cost:** Where the server does not exempt the gateway, all but nine topics get alarms 0.7 s and a poll later, for 5 s per topic
  after a start. Replacements and explanations can be minutes late there.
- **Test:** `test_default_limit_of_ntfy_lasts_for_a_quake_just_after_a_start`,
  `test_replacements_and_explanations_leave_the_requests_for_an_aftershock`,
  `test_two_gateways_sound_once_on_topics_where_neither_is_announced`, `test_new_gateway_gives_a_slow_primary_its_full_delay_on_unannounced_topics`.

**No fix in the gateway.** In the source of ntfy 2.21 and 2.41, every publishing route takes one topic and one token
from a bucket of 60 that gains one in 5 s. So at most 66 alarms and cancellations pass in an alert's 30 s. Only the server's
operator can lift that.

**Now a documented limit.** With [claims](../output-claims.md), there are no announcements. A gateway reports more than nine topics without an exemption as a problem
(`test_more_than_nine_topics_without_an_exemption_are_reported`). It does not refuse them: it learns of the exemption only from the running server, and refusing
would lose every alarm instead of the sixth.
