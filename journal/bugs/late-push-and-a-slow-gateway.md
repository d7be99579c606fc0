# An expired push sounded if the gateway took over 1 s to answer

- **Found by:** the connectors tester (a model). The generated sequences found the wrong `Date`.
- **Symptom:** A push that came 45 s late sounded on a phone with a correct clock. With fast clocks on both the phone and the
  gateway's host, a live one was silent.
- **Cause:** The service worker waited only 1 s for the time, since a live alarm on a fast clock waits too. The answer's `Date`
  was the host's time.
- **Fix:** The worker stores the clock's offset at each visit, and waits 3 s if the alarm has expired by that too. `Date` is the
  network's time.
- **Rejected:** Trusting the stored offset without an answer would silence a live alarm after a step of the phone's clock. The
  worker has the same inputs in both cases, so a late push still sounds while its gateway is unreachable.
- **Cost:** After a forward step of the phone's clock, a live alarm waits up to 3 s for an unresponsive gateway. A first limit of 8 s
  delayed one by over 6 s, as a tester (a model) found.
- **Test:** `test_late_push_is_silent_although_the_gateway_is_slow`, `test_every_receiver_agrees_with_the_model`.
