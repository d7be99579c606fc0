# The page's replay delayed a live alarm by seconds

- **Found by:** the clients tester (a model).
- **Symptom:** With 100 earlier events and a CPU slowed four times, the siren started 4.1 s after the alert when the resident returned to the tab.
- **Cause:** Each replayed event rebuilt all cards and saved all warnings, which is quadratic.
- **Fix:** An event updates only the alarm at once. The cards and the storage follow together, at most every 100 ms. A new alarm is saved at once.
  A replay that changes no card rebuilds none: that had closed an open map, which the delay made more likely.
- **Cost:** Cards appear up to 100 ms later.
- **Test:** `test_replay_does_not_rebuild_the_cards_for_each_event` (5,050 cards before), `test_replay_leaves_an_open_map_open`.
