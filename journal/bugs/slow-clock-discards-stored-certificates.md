# Nodes that booted with slow clocks discarded their stored certificates

- **Found by:** the history tester (a model), on real processes.
- **Symptom:** After a power cut, the nodes booted 10 minutes slow, and NTP corrected them 25 s later. An earlier event could not be cancelled, and duplicates were not linked.
- **Cause:** A node offered each stored certificate once, 4 s after its boot, and dropped it because it seemed to come from the future.
- **Fix:** Such a certificate waits, and is checked again every 4 s.
- **Cost:** None.
- **Test:** `test_event_is_cancelled_after_its_holders_booted_with_slow_clocks`.
