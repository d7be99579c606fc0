# A certificate for a returning node was dropped before it was sent

- **Found by:** the virtual campaign, seed 73000035.
- **Symptom:** A node whose dropout had ended asked its aggregator for the live alert, and was warned only 4 s later, after the next update.
- **Cause:** An earlier announcement to that node was still pending, and no longer retransmitted because the node was a suspect. The answer waited behind it,
  and its timeout discarded both. The node then answered a probe, so the aggregators no longer counted it as absent.
- **Fix:** At a timeout, a waiting announcement is still sent if the peer has been heard within that timeout.
- **Cost:** One more transmission and its retries to such a peer.
- **Test:** `test_announcement_for_a_returning_suspect_outlives_the_timeout_of_its_predecessor`, and that seed.

**Cost:** A reviewer (a model) found that no probe is sent while a requeued announcement is awaited. In virtual time,
with about 15 announcements a second on a path that dropped only those, a peer stayed suspected for 4.2 and 4.4 s
instead of about 1 s, in 2 of 3 seeds. Realistic rates were not tested.
