# An order that was reported as failed took effect

**Found by:** the tester of the operator's tools (a model), by pausing the gateway

**Symptom:** `drill` exited 1, and the drill came later.

**Cause:** The command waits 15 s, but an order is valid for 60 s.

**Fix:** The command reports the outcome as open, with that time. No timeout can prove a failure: the committee may have
signed, and its answer been lost. Backdating the order to expire with the command would only narrow that window, and
refuse operators with a slow clock.

**Cost:** None known.

**Test:** The messages of failed orders in `tests/gateway/test_history.py`.
