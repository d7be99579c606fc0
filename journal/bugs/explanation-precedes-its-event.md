# The page lost an explanation that preceded its event

- **Found by:** the clients tester (a model).
- **Symptom:** After a chained gateway had caught up, its pages showed a cancellation without the operator's text.
- **Cause:** A subscription passed explanations on at once, while certificates waited in its queue. The page discarded one that had no warning.
- **Fix:** Both take the queue. The page also keeps each explanation for a later warning, which covers chained gateways of release 0.2.
- **Cost:** `on_explanation` is called only while the client's generator is iterated.
- **Test:** `test_subscriber_that_catches_up_gets_an_event_before_its_explanation`, `test_explanation_that_precedes_its_warning_is_shown`.
