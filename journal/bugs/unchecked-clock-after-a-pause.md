# A node with a slow clock that was paused at its start sounded for an expired alert

- **Found by:** the tester of earlier fixes (a model), on real processes.
- **Symptom:** A node whose clock was 20 or 25 s slow was paused before its first clock sample. It resumed 45 s after a quake, and its siren started.
- **Cause:** The certificate had waited in the socket, so its sender's `is_expired` was as old as the pause. Without samples, the host's clock dated it.
- **Fix:** After a pause without an agreed time, the node polls its peers, and holds announcements until they agree, for at most 1.5 s or the length of the pause.
- **Limit:** If fewer than two peers answer in that time, the host's clock still decides. Waiting longer would silence a node with a correct clock.
- **Cost:** Such a node sends 15 heartbeats, and is warned a round trip later.
- **Test:** `test_alert_that_waited_during_a_pause_is_not_dated_by_an_unchecked_clock`.
