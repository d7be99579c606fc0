# A restarted chained gateway posted a CAP `Cancel` without references

- **Found by:** the connectors tester (a model).
- **Symptom:** On a slow link, the `Cancel` named none of the messages that it ended.
- **Cause:** The upstream replays the newest versions first, and the cancellation was posted before the older ones arrived.
- **Fix:** A second `status` event ends the replay. Until then, a chained gateway collects the expired versions of warnings that
  it has not delivered, and the explanations. It then takes them in one step. Live versions do not wait.
- **Cost:** Behind an upstream of release 0.2, those wait up to 15 s for the next `status`.
- **Test:** `test_restarted_chained_gateway_on_a_slow_link_cancels_its_cap_messages`.

**Open.** A restarted chained gateway cannot reference a version that it has not received again: one that its only reachable upstream
never had, or that follows a live version in the replay. Version numbers cannot be guessed, and the message must not wait.
`incidents` still names the event. Expected failure: `test_cancellation_references_a_message_that_no_source_replays`.
