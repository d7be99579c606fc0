# A stale push message sounded

**Found by:** the tester of the resident's page (a model), in Chromium

**Symptom:** A message that was 10 minutes old sounded as a live alarm.

**Cause:** The service worker ignored `expiry_time`.

**Fix:** If the phone's clock says that it has expired, and the gateway's `Date` header agrees, it is shown silently as
an earlier warning. Without an answer it sounds: an old message cannot then be told from a fast clock, and a miss is
worse.

**Cost:** A phone whose clock is over 30 s fast sounds one round trip later, at most 1 s.

**Test:** `test_push_message_from_two_gateways_sounds_once`
