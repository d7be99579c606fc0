# Two gateways that started together could both be primary on ntfy

- **Found by:** the generated sequences for receivers: 2 of 92 runs failed at their start.
- **Symptom:** The gateways never agreed on the primary, or both sent the first alarm.
- **Cause:** Each took the last announcement on its own stream for the primary's, but ntfy can give subscribers concurrent messages
  in different orders.
- **Fix:** Announcements within 3 s are ordered by the server's time, a counter and the gateway's ID.
- **Test:** `test_gateways_agree_on_the_primary_if_ntfy_reorders_their_announcements`.

**Since replaced** by [claims](../output-claims.md), which are read from the cache in one order: `test_three_gateways_send_each_simultaneous_alarm_once`.
