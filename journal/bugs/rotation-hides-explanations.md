# A key rotation hid explanations

- **Found by:** the operator tester (a model).
- **Symptom:** A chained gateway that started after `rotate-key` refused the explanations of its upstream.
- **Cause:** Only the current key is accepted, and nothing signed them again.
- **Fix:** The rotation signs those of the last day again, into the roster. A gateway swaps each for the one that it
  holds, without notifying its outputs.
- **Tried or rejected:** Accepting retired keys would let a thief write to residents.
- **Second fix:** A running chained gateway repeated the explanation (found by the connectors tester, a model). It now takes
  an unchanged text for a renewal: `test_chained_gateway_does_not_repeat_a_renewed_explanation`.
- **Test:** `tests/administration/test_explanation_log.py`,
  `test_renewal_replaces_only_an_explanation_that_was_published`.
