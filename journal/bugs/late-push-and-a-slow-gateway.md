# An expired push sounded if the gateway took over 1 s to answer

- **Found by:** the connectors tester (a model). The generated sequences found the wrong `Date`.
- **Symptom:** A push that came 45 s late sounded on a phone with a correct clock. With fast clocks on both the phone and the
  gateway's host, a live one was silent.
- **Cause:** The service worker waited only 1 s for the time, since a live alarm on a fast clock waits too. The answer's `Date`
  was the host's time.
- **Fix:** The worker stores the clock's offset at each visit, and waits 3 s if the alarm has expired by that too. `Date` is the
  network's time.
- **Second fix:** With its gateway down, the worker still sounded a late push, and after a step of the phone's clock a live one waited 3 s. It now
  also asks two random `page.backup_urls` at the same time, and takes the first answer. The loss of one gateway thus costs neither.
- **Tried:** Any gateway's `Date` counted at first. A tester (a model) showed that one with a fast clock and no link then silenced 2 of 8 live alarms on a
  fast phone. Only a gateway that can warn now sends `Network-Time`: `test_fast_clock_of_a_gateway_that_cannot_warn_silences_no_push`. Trusting
  nothing else sounded late pushes while a gateway had lost its upstream, as the tester then showed. Its `Date` therefore counts if it is within 10 s of
  the phone's corrected clock, since two wrong clocks seldom agree: `test_late_push_is_silent_if_a_gateway_that_cannot_warn_agrees_with_the_phone`.
  A limit of 8 s delayed a live alarm by over 6 s, as a tester (a model) found.
- **Cost:** Up to three `HEAD` requests, only from a phone whose clock says that the alarm has expired. The backups need this release.
- **Test:** `test_late_push_is_silent_although_the_gateway_is_slow`, `test_backup_gateway_tells_the_age_of_a_push_at_once`,
  `test_every_receiver_agrees_with_the_model`.

**A documented limit while none of those gateways answers.** Take a push that is 45 s late on a correct clock, and a live one after the clock has
stepped 45 s forward. The message, `Date.now()` and the stored offset are equal in both. A service worker has no monotonic clock that outlasts its
own short life, and the browser does not tell when the push service accepted the message. So any rule treats both alike. Silence would miss a real
warning, so the alarm sounds, after at most 3 s; a shorter wait would sound late pushes behind a slow gateway.
`test_only_a_live_push_sounds_if_no_gateway_answers` runs both cases, and the late one is an expected failure. For a time it asserted that the late push sounds, which hid the bug.
