# Open bugs of the outputs had lost their expected failures

- **Found by:** an audit of the tests (a model).
- **Symptom:** Several tests asserted the wrong behavior, passed only with an option, or had been deleted,
  although their bugs remained.
- **Fix:** These are strict expected failures again: a late push without any gateway; an expired alarm in
  ntfy's cache; a cancellation after the loss of both the disk and that cache; a message that ntfy cannot
  store; 80 topics without an exemption; a stale explanation without any peer; a second stalled webhook
  request; and bulk subscriptions. The test of the lost cancellation keeps a passing case, which requires
  that the one repeat is silent.
- **Still open:** These had no test, and now have an expected failure: a gateway that stalls after its claim
  (neither server can publish on a condition); a subscription just before the catalog fails
  (`push-shard-file.md`); a link below the pacer's floor, and a delay during retransmissions
  (`gateway-pacing.md` has the floors that were tried); a page that loses both gateways before it has replaced
  one (`gateway-partners.md`); a flood of streams from many addresses; and a silent test that passes without a
  picker (`silent-test.md`). No new repair of these was attempted.
