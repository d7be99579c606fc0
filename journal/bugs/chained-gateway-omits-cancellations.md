# A restarted chained gateway omitted cancellations

- **Found by:** the clients tester (a model).
- **Symptom:** 24 of 40 alarmed topics got no cancellation. In shadow mode, none did.
- **Cause:** Upstreams replayed only the newest version, which can be weaker than the one that sounded. The chained
  gateway also filtered that history for shadow mode a second time.
- **Fix:** Relays get the superseded versions of the last day after the newest ones, and the alarm state accepts them
  after the cancellation. Only mesh gateways withhold.
- **Tried or rejected:** Oldest first would sound an unexpired version before its cancellation was read.
- **Cost:** A relay verifies up to 1,024 more versions when it connects. The upstream needs this release.
- **Test:** `test_restarted_chained_gateway_cancels_where_only_an_earlier_version_sounded`.
