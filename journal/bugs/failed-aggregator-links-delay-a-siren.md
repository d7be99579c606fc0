# Failed links to all three aggregators delayed a node's siren

- **Found by:** a mesh tester (a model), with 12 nodes.
- **Symptom:** Nodes without picks lost those links 1 s before an M5.5, but reached all other members. 3 of 4 sounded 11.8 to 17.8 s after the
  first P, against 0.3 s for the others.
- **Cause:** Only senders of picks looked for indirect paths. Announcements and digests used the failed link until the member's next heartbeat.
- **Fix:** An aggregator probes a member that has missed a live alert through another member, at its timeout and with each later digest.
- **Cost:** About two more datagrams for each such member and aggregator, and eight for each aggregator every 2 s, while an alert is live.
  A congested aggregator sends none.
- **Test:** `test_node_without_picks_is_warned_despite_failed_aggregator_links`, which allows 1 s, and seeds from 2,000,000,000 on.
