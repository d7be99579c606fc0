# ntfy topics kept an alarm if the only gateway died just after it

- **Found by:** a tester (a model) who reviewed the repairs of the outputs.
- **Symptom:** With about 10 to 30 topics, the replacements were scheduled over a minute or more, even at a server that
  exempts the gateway. If the gateway died then, the rest were never sent.
- **Cause:** The gateway learned of its exemption only by exceeding the limit. Its next process read just 15 minutes of the cache.
- **Fix:** ntfy counts a sender's messages only if it is not exempt, and `/v1/account` returns that count at no charge. A count
  of 0 after an accepted message shows the exemption. A starting gateway reads 12 hours.
- **Rejected:** Probing the limit would use the requests that alarms need.
- **Cost:** One more request after each batch of messages.
- **Test:** `test_replacements_of_12_topics_are_scheduled_at_once`, `test_alarm_of_an_hour_ago_is_replaced_at_a_start`.

At a limited server, a request serves either a replacement or an aftershock's alarm, and the alarm has priority. The replacement then
waits for the gateway's return. It cannot precede its alarm, which would delete it.
