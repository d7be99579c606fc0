# Webhooks never heard of a quake that arrived late

- **Found by:** the connectors tester (a model).
- **Symptom:** After a dropout of 40 s, a receiver got nothing but the later cancellation.
- **Cause:** Late versions were dropped like restored ones.
- **Fix:** Those under 15 minutes old are sent with `live: false`, or in CAP with the urgency `Past`.
- **Test:** `test_webhook_gets_a_late_version_but_none_that_can_still_prove_live`.
- **Cost:** A gateway that has lost its sent log repeats them.
