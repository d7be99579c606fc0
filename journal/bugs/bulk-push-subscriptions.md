# Subscriptions made in bulk delayed residents

- **Found by:** the developer of Web Push (a model); see `journal/web-push.md`.
- **Cause:** Subscriptions are anonymous, and are served in order of S arrival. One address could add 86,400 a day per worker.
- **Fix:** Beyond 100 a day per worker from one IPv4 address or IPv6 /56, a subscription is marked as bulk, and gets each
  message after the others. Only the mark is stored. A page that registers again within a quota loses the mark.
- **Rejected:** Refusing them would lock out residents behind a carrier's NAT. Serving older subscriptions first would delay new
  residents near the epicenter, and an attacker can subscribe early.
- **Cost:** A resident on such a busy address is served late until a later page load.
- **Test:** `test_bulk_subscriptions_from_one_network_follow_the_residents`.

**Open, for subscriptions from many networks or over many days.** Their requests equal those of new residents, whom the order of S
arrival must serve first. No rule on those requests can separate them, and the system has no identities.
Expected failure: `test_later_bulk_subscriptions_do_not_delay_a_resident`.
