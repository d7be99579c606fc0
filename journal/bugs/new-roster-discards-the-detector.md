# Every new roster discarded the detector and the pending proposals

- **Symptom:** a quake that was detected twice, which took 1.9 s instead of 1.0 s on slow links.
- **Cause:** a new roster replaced the associator. Its new detector did not know which picks the quake had explained, nor any site's noise rate. The committee dropped its proposals.
- **Fix:** the new associator inherits the detector, the cells' reports and the tracks, and proposes those again at once. A detector whose nodes or positions have changed
  is replaced only when it tracks no quake, and meanwhile counts removed nodes as offline. New settings apply at once. Both tiers check kept evidence against the new roster.
- **Not chosen:** giving a new detector the old picks. That is a failover, whose backlog is judged less well than live picks.
- **Result:** with 24 nodes, a round trip of 250 ms and a reset of the committee 0.2 to 1.1 s after the first P wave (10 new seeds, 4 delays each), 3 of 40 alerts are late, against 5,
  and the p90 is 1.43 s, against 1.57 s (at 7a496e8). With an ordinary new roster none was late, before or after.
- **A second cause:** in a traced case of 1.71 s, the appointed leader got the roster 0.45 s after the associators. A new committee needs the promises of all five, and a member without the roster still acknowledges,
  so the others waited half a timeout for its turn, and again for its promise. They now pass over a member whose acknowledgement names an older epoch. Gateways and the upper roles also offer a new roster to the
  committee first, and twice, since they may have no recent link to it. Of 18 resets from 0.6 s before to 1 s after the first P wave, 3 were late before, by up to 0.21 s, and 1 after, by 0.05 s. Runs with other losses took up to 2.2 s before the first change.
- **Tried:** Offering first, alone, made the traced case pass by luck: its member had lost a datagram. A request timeout that follows the round trip halved the duplicates, but 6 of 18 were late, since a loss then costs more.
  A budget for the appointed members alone gained nothing.
- **Open:** the old committee stops when it has the roster, and the new one needs 2.5 round trips from then, or 3.5 if its first member lacks the roster. Letting the old one finish would need receivers to accept an emergency
  certificate of an epoch that is lost for good.
- **A wrong guess:** the false alert of seed 86001134 vanished with this fix, and returned with later changes. Three associators that have tracked the quake from its start confirm 17 picks
  7 s after its onset. So that is [noise in a coda](noise-in-a-coda.md), and the seed still fails.
- **A fault of the fix:** a late node that was enrolled during a quake raised a `KeyError` in the kept detector, which now ignores it.
- **What a rebuilt detector still loses** is the learned noise rate of each site. The benchmarks of false alerts start without those, so their rates already include that.
- **Cost:** a node that is enrolled or moved during a swarm counts only after a minute without a quake.
- **Test:** `tests/mesh/test_roster_during_quake.py`, and the tests of a reset in `tests/mesh/test_membership.py`, one case of which is expected to fail.
