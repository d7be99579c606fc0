# Open: a member that was off when shadow mode began sounds an alarm

- **Found by:** the tester who retested sirens and outputs (a model).
- **Symptom:** A node and a gateway that missed the change started 10 s after a quake. The siren sounded and the webhook
  got a live alert, in 2 of 2 runs.
- **Cause:** The alert arrives before the new roster, by 0.23 s at the node.
- **Fix:** None. Holding live alerts until the roster is current would delay real warnings.
- **Test:** `test_node_that_missed_the_start_of_shadow_mode_sounds_no_siren`, expected to fail. It covers only the node.
