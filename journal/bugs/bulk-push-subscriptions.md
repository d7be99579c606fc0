# Subscriptions made in bulk delayed residents

- **Found by:** the developer of Web Push (a model); see `journal/web-push.md`.
- **Cause:** Subscriptions are anonymous, and are served in order of S arrival. One address could add 86,400 a day per worker.
- **Fix:** Beyond 100 a day per worker from one IPv4 address or IPv6 /56, a subscription is marked as bulk, and gets each
  message after the others. Only the mark is stored. A page that registers again within a quota loses the mark.
- **Rejected:** Refusing them would lock out residents behind a carrier's NAT. Serving older subscriptions first would delay new
  residents near the epicenter, and an attacker can subscribe early.
- **Cost:** A resident on such a busy address is served late until a later page load.
- **Test:** `test_bulk_subscriptions_from_one_network_follow_the_residents`.

**Limit, for subscriptions from many networks or over many days.** Their requests equal those of new residents, whom the order of S
arrival must serve first. No rule on those requests can separate them, and the system has no identities.
So the operator can now supply one: residents who subscribe with one of `priority_codes` precede all others
(`test_resident_with_a_priority_code_precedes_nearer_subscriptions_from_many_networks`). The code is stored with the subscription, so that removing a leaked one
takes effect. The nodes' enrollment codes were rejected: they are for one use, and gateways do not know them.
Without codes the bug is open: `test_later_bulk_subscriptions_do_not_delay_a_resident` is an expected failure.
