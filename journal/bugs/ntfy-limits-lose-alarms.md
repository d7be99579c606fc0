# ntfy's default limits lost and doubled alarms

- **Found by:** the clients tester (a model).
- **Symptom:** On 12 topics, the fifth alarm in a minute reached 5. On 40 topics, two gateways both sent to up to 20.
- **Cause:** Replacements used half of the 60 requests. Each topic had a subscription, and the server allows 30.
- **Fix:** Topics share a subscription and a poll. Replacements use only requests beyond a reserve for five alarms, or
  wait until they are due. A server that accepts more than the default burst is taken as exempt. Read failures are
  logged.
- **Cost:** Open: a server that is not told to exempt the gateways refuses any alarm beyond its burst. ntfy has no
  request for several topics.
- **Test:** `tests/gateway/test_output_faults.py` (56 topics is an expected failure).
