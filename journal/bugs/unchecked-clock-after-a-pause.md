# A node with a slow clock that was paused at its start sounded for an expired alert

- **Found by:** the tester of earlier fixes (a model), on real processes.
- **Symptom:** A node whose clock was 20 or 25 s slow was paused before its first clock sample. It resumed 45 s after a quake, and its siren started.
- **Cause:** The certificate had waited in the socket, so its sender's `is_expired` was as old as the pause. Without samples, the host's clock dated it.
- **First fix:** After a pause without an agreed time, the node polls its peers, and holds announcements until they agree, for at most 1.5 s or the length of the pause.
- **It left open:** If the peers agree on no time within that wait, the host's clock decides. The tester of this fix (a model) cut the node's link for 3 s as it
  resumed, and the siren started in 4 of 4 nodes. With a second pause it did in 1 of 2, and with neither in 1 of 9, which is not traced.
- **Tried and undone:** A wait of up to 30 s after a pause of over 30 s repaired those cases. But it held fresh certificates too, so a node with a correct clock
  and one reachable peer sounded 24 s late. `test_node_with_one_reachable_peer_is_warned_of_a_quake_after_a_long_pause` guards against that.
- **Fix:** The hold is gone. Announcements carry [their age](../alert-age.md), to which such a node adds its pause, and it then asks its replicas again.
- **Cost:** After a pause that is longer than the alert's remaining life, such a node is warned about 0.5 s later.
- **Test:** `test_alert_that_waited_during_a_pause_is_not_dated_by_an_unchecked_clock`.
