# A restarted chained gateway posted a CAP `Cancel` without references

- **Found by:** the connectors tester (a model).
- **Symptom:** On a slow link, the `Cancel` named none of the messages that it ended.
- **Cause:** A chained gateway stored nothing, so only its upstream's replay told it what it had posted. That replay has the newest
  versions first, and lacks those that the upstream never had.
- **Fix:** A chained gateway keeps a history file and a sent log, as a mesh gateway does. A stopping gateway writes its last changes.
  For a first start or a lost file, a `replay` event and the next `status` delimit the replay. What can neither start a warning nor
  update a delivered one is collected in between, and taken in one step.
- **Tried:** The first repair only collected events of the type `expired`. A cancellation within 30 s of its alert has the type `alert`, and
  the tester's script still failed, in 4 of 4 cancellations. That repair also counted `status` events to find the end of the replay, and so
  held the history of an upstream of release 0.2 for 15 s. And the generated sequences were allowed to match by `incidents`; they now
  require `references`.
- **Rejected:** A second `Cancel` once the earlier versions arrive would need an identifier of its own, which the next restart forgets.
- **Cost:** Two small files per chained gateway, and up to 2 s at a stop if the disk stalls. A stored history is served only once the
  source has supplied the keys and its status.
- **Test:** `test_restarted_chained_gateway_references_a_cap_message_that_no_upstream_replays`,
  `test_restarted_chained_gateway_on_a_slow_link_cancels_its_cap_messages`,
  `test_chained_gateway_does_not_wait_for_the_end_of_a_replay_of_release_0_2`, `test_stop_writes_the_changes_that_followed_a_slow_write`,
  `test_stored_history_is_not_served_before_the_keys`.

**Open, after the loss of the file.** A gateway cannot reference a version that is neither on its disk nor replayed: version numbers
cannot be guessed. `incidents` still names the event. Expected failure: `test_cancellation_references_a_message_that_no_source_replays`.

## References to messages that a receiver never got

A webhook that was down, or slower than the versions, gets a message whose `references` include versions that were not posted to it.
Listing only what this gateway has posted would be wrong. Two gateways post to one receiver, and each skips other versions. The receiver
keeps the first `Cancel` and discards the second, which has the same identifier. If the first omitted an `Update` that only the other gateway
had posted, that warning would stay in force. A gateway cannot read what the other has posted, so it must name every version. A surplus
reference replaces nothing, and `/v1/cap/IDENTIFIER.xml` returns its message.
Test: `test_cancellation_references_what_only_the_other_gateway_has_posted`.

**Later:** Each version signs its ID's first, so a gateway without a file references that one, and the expected failure passes. The gateway stores its CAP messages: keeping only the newest versions lost references at each restart, as a reviewer (a model) showed. A chained gateway gets the numbers and times of the earlier versions, in place of their replay. A version between the first and the last that no running gateway has seen is still not referenced. See [one warning state](../warning-state.md).
