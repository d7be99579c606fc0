# Serving a roster delayed an alert by seconds on home links

- **Found by:** seeds 5000000001 and 5000000111 of the virtual campaign, whose only fault during the decision is a new roster.
- **Symptom:** The alert left up to 3.8 s after the qualifying pick, and members missed a majority that was running.
- **Cause:** A source sent up to 128 kB of fragments and 256 offers at once. That is over a second of a 1 Mbit/s uplink, and the committee's members have the most peers. In the trace, the leader's request waited 0.85 s.
  Every request was also answered twice wherever the round trip or that queue exceeded its timeout of 0.15 s.
- **Fix:** Fragments and offers wait in the process until the modelled uplink has under 30 ms of queue. Those for the committee and its candidates go first, and a block that is still waiting is not queued again.
- **Tried:** Refusing requests while the uplink is busy. A request was then mostly answered in part, and the server's download waits 0.5 s for each such answer.
- **Cost:** A source sends at 1 Mbit/s until its acknowledgements have shown a faster uplink.
- **Test:** `test_serving_a_roster_keeps_the_queue_of_a_home_uplink_short`.
