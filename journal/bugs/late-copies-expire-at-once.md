# Copies of picks expired by their creation, not their delivery

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** Aggregators delivered a destroyed node's pick after an outage of eight days, and deleted it at once. A restore from a backup of 30 s before lost it.
- **Cause:** A file's age came from its name.
- **Fix:** The daily cleanup stores the day on which it first found a file delivered, and counts from that. If that record is lost, the count starts again.
- **Cost:** A file stays about a day longer.
- **Test:** `test_copies_that_are_delivered_late_stay_for_seven_further_days`.
