# A merge revived a cancelled CAP warning

- **Found by:** the connectors tester (a model).
- **Symptom:** After healing, an `Update` followed the `Cancel`.
- **Cause:** A message's type depended only on its own version.
- **Fix:** A merge into a cancelled event, and another ID's version from before the cancellation, are `Cancel` too.
- **Test:** `test_other_side_of_a_partition_does_not_revive_a_cancelled_warning`.
