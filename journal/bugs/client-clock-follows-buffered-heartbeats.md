# A blocked client yielded an expired alert as live

- **Found by:** the clients and history testers (models).
- **Symptom:** After its handler had blocked for a minute, the client reported a quake of 42 s ago as live.
- **Cause:** Heartbeats were dated when read, and three buffered ones replaced all good samples.
- **Fix:** A streamed time is only a lower limit. The estimate falls by a drift allowance, or to the upper limit from a
  new request, which a late heartbeat or a seemingly expired alert triggers. A gateway's workers and outputs also
  discount a step of the host's clock since the last status.
- **Tried or rejected:** An estimate that never falls would miss every alert after a gateway corrects a fast clock.
- **Cost:** One short connection after a stall.
- **Test:** `test_buffered_heartbeats_do_not_set_the_clock_back`,
  `test_alert_right_after_the_gateway_corrects_its_fast_clock_is_live`.
