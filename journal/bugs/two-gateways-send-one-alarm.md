# Two gateways sent the same alarm

- **Found by:** the clients tester (a model).
- **Symptom:** Topics got two alarms after a server's restart, after status 503, and during a partition, where only one
  was cancelled. One 503 lost the replacement.
- **Cause:** A gateway that lost its stream became primary. A failed request hid the standby's message. Only event IDs
  were compared. The replacement was part of the alarm's attempt. A refused MQTT message counted as sent.
- **Fix:** Roles outlast connections, and a takeover polls first. Gateways publish each alarm's coarse onset, and match
  unknown IDs by it. A cancellation replaces the alarm of every linked ID. Replacements are retried apart, by any
  gateway that saw the alarm. MQTT reason codes are checked.
- **Tried or rejected:** The first poll reused a pooled connection, which had died with the stream, and the alarm was
  doubled. Polls now open their own.
- **Cost:** One more ntfy request per quake and topic. Exactly once is impossible: without a conditional publish, a standby cannot
  tell a dead primary from one whose request is under way. Waiting would risk a miss, so it sends.
- **Test:** `tests/gateway/test_output_faults.py`.

**Since replaced.** The roles are gone, and each message has [claims](../output-claims.md). The remaining repeats are documented limits.
