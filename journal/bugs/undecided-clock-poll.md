# Nodes kept a wrong time for 20 s or more when 40% of the clocks shared an error

- **Found by:** the virtual campaign, seeds 3000000105 and 3000000125.
- **Symptom:** A quake 20 s after the start alerted after 1.85 s, or left a node unwarned.
- **Causes:** After an undecided poll, such as 10 to 8, the next came only with a later heartbeat, 7 to 24 s on. And a delayed answer from a peer with
  another time counted as a step of that peer's clock, which discarded all but 15 samples.
- **Fix:** An undecided poll is repeated after 0.5 s, while polls reach new peers and fewer than 45 samples are stored. A step must exceed the error that the
  two round trips allow. In seed 3000000125, 10 of 82 clocks are wrong after 10 s, instead of 27.
- **Still open:** A node whose three aggregators share its error has no doubt, and asks nobody until a live certificate contradicts its clock. Its picks before that are
  dropped as stale. And 45 samples of a large network can have the wrong majority.
- **Cost:** The two or three polls that fill the store come within about a second.
- **Tests:** `test_undecided_poll_is_repeated_without_waiting_for_a_heartbeat`, `test_delayed_answer_of_a_wrong_peer_is_no_step_that_discards_samples`, and both
  seeds, now in `regression_seeds.txt`. `test_nodes_whose_aggregators_share_their_clock_error_report_a_quake` is expected to fail.
