# Two healthy gateways repeated ntfy messages

- **Found by:** the clients tester (a model) for alarms, and the tester of the manual (a model) for notices.
- **Symptom:** With 266 topics and a round trip of 150 ms, 38 to 50 topics got each alarm twice. Every notice
  was posted twice.
- **Cause:** A poll's timeout included its wait for one of 12 slots, and a poll that timed out counted as an
  empty topic. Notices had no claim.
- **Fix:** Area topics are polled 100 to a request, and the timeout starts with the request. Faster polls
  alone would overtake a first gateway that is still sending, so the second waits further rounds, at most 5,
  while each finds at least 16 new messages. Notices are claimed as explanations are.
- **Cost:** If the first gateway dies after 16 or more topics, the second takes over the rest 1 s later than
  before.
- **Test:** `test_second_gateway_repeats_no_alarm_while_a_distant_one_works_through_a_city` and
  `test_two_gateways_post_a_notice_once`.
