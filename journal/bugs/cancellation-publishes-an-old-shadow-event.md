# Cancelling a shadow-mode event of release 0.2.0 published it

**Found by:** the operator's tester (a model).

**Symptom:** The event appeared in the public stream and the CAP feed, and every siren ran `cancel_command` (3 of 3).

**Cause:** Such an alert has no signed mode, and the roster decides. Its cancellation has the present format, whose flag was left false.

**Fix:** The command signs the mode that the roster gives.

**Test:** `test_cancellation_of_an_alert_without_a_signed_mode_keeps_its_mode` in `tests/administration/test_orders.py`.
