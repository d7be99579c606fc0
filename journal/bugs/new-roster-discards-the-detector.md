# Every new roster discarded the detector and the pending proposals

- **Symptom:** a quake that was detected twice, which took 1.9 s instead of 1.0 s on slow links.
- **Cause:** a new roster replaced the associator. Its new detector did not know which picks the quake had explained, nor any site's noise rate. The committee dropped its proposals.
- **Fix:** the new associator inherits the detector, the cells' reports and the tracks, and proposes those again at once. A detector whose nodes or positions have changed
  is replaced only when it tracks no quake, and meanwhile counts removed nodes as offline. New settings apply at once. Both tiers check kept evidence against the new roster.
- **Not chosen:** giving a new detector the old picks. That is a failover, whose backlog is judged less well than live picks.
- **Result:** with 24 nodes, a round trip of 250 ms and a reset of the committee 0.2 to 1.1 s after the first P wave (10 new seeds, 4 delays each), 3 of 40 alerts are late, against 5,
  and the p90 is 1.43 s, against 1.57 s (at 7a496e8). With an ordinary new roster none was late, before or after.
- **Open:** a reset during the decision can still be late on such links. In the traced case (1.71 s) the associators proposed again within 1 ms, but the appointed leader got
  the roster 0.45 s after them, and then needed two round trips. Offering a reset to its members first was not tried.
- **A wrong guess:** the false alert of seed 86001134 vanished with this fix, and returned with later changes. Three associators that have tracked the quake from its start confirm 17 picks
  7 s after its onset. So that is [noise in a coda](noise-in-a-coda.md), and the seed still fails.
- **A fault of the fix:** a late node that was enrolled during a quake raised a `KeyError` in the kept detector, which now ignores it.
- **Cost:** a node that is enrolled or moved during a swarm counts only after a minute without a quake.
- **Test:** `tests/mesh/test_roster_during_quake.py`, and `test_alert_is_in_time_when_a_lost_committee_is_reset_on_slow_links`, one case of which is expected to fail.
