# A node with a slow clock that was paused at its start sounded for an expired alert

- **Found by:** the tester of earlier fixes (a model), on real processes.
- **Symptom:** A node whose clock was 20 or 25 s slow was paused before its first clock sample. It resumed 45 s after a quake, and its siren started.
- **Cause:** The certificate had waited in the socket, so its sender's `is_expired` was as old as the pause. Without samples, the host's clock dated it.
- **Fix:** After a pause without an agreed time, the node polls its peers, and holds announcements until they agree, for at most 1.5 s or the length of the pause.
- **Second find:** The tester of this fix (a model) cut the node's link for 3 s as it resumed, or paused it again, and the siren started. After a pause of over
  30 s, the node now waits for up to 30 s, and polls every 1.5 s.
- **Limit:** If its peers agree on no time during the whole wait, the host's clock still decides. Until then, a node with a correct clock is not warned either.
- **Cost:** Such a node sends 15 heartbeats, and is warned a round trip later.
- **Test:** `test_alert_that_waited_during_a_pause_is_not_dated_by_an_unchecked_clock`.
