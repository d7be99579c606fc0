# A gateway with a slow clock made subscribers sound an expired quake

- **Found by:** the connectors tester (a model).
- **Symptom:** A gateway booted 600 s slow, after a quake. `subscribe` and a chained gateway sounded that quake 55 s late.
- **Cause:** The client ignored the event type `expired`, and judged by a time that it had taken from that gateway before
  its correction.
- **Fix:** If an `expired` version seems live, the client asks the gateway for the time. It then believes the type, unless that
  gateway's clock is fast and is outvoted while another is connected (generated seed 160). The version stays unseen, so another gateway can still prove it live.
- **Rejected:** Always believing the type would let one gateway with a fast clock silence an alert.
- **Cost:** One request for the time.
- **Test:** `test_slow_clock_of_a_gateway_does_not_revive_what_it_sends_as_expired`,
  `test_old_time_of_a_lost_gateway_revives_no_alert`.
