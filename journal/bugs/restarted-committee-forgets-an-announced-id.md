# A restarted committee issued a second ID although the gateways held the first

- **Found by:** the virtual campaign, seeds 86000242 and 86000429.
- **Symptom:** Every signer was killed for 0.1 s after its first announcement, which goes to a gateway. They issued a new ID 0.09 s after their start, and
  heard of the first one 0.12 s later (86000242).
- **Cause:** Nothing is on disk at that point, and a member learned of a gateway's certificates only from its next heartbeat.
- **Fix:** A starting member sends its inventory to every gateway, and proposes nothing for one timeout, after which a gateway counts as unreachable.
- **Cost:** A quake that is already waiting when its leader starts is delayed by up to 0.24 s.
- **Test:** `test_committee_that_restarts_after_telling_only_the_gateways_keeps_the_id`, of whose six seeds two failed before.
