# Cells that had failed as a whole counted against a quake

- **Found by:** the core tester (a model), with 26 real nodes in a roster of 1,726.
- **Symptom:** The first quake after the start raised no alert, or one after 1.7 to 3 s. Later quakes were in time. The tester's outage was not needed.
- **Cause:** Only a cell's own aggregators report its offline members, so an associator took a cell without any running member for live. It polled only
  when the detector asked, and ten picks among 1,500 supposedly live nodes look like background noise, for which the detector does not ask.
- **Fix:** Every 20 s, an associator searches each cell from which it has heard nothing for 40 s. In 24 virtual runs of that network, half with an
  outage, 3 quakes were missed and 2 late before. Afterwards the slowest took 0.49 s. The tester's real-process run passed, once with and once without the outage.
- **Tried:** An isolated node probes its last peers in turn with random ones. By itself it still missed 4 of 24, and with the fix it gained nothing.
- **Not reproduced:** Associators do not yet know of cells that failed within the last minute. With the 1,700 nodes killed 3 s before the quake, all 6 runs
  still alerted within 1.13 s of the first P wave. Before the fix, about 1 quake in 8 was missed, so 6 runs do not rule that out.
- **Later fix for that:** four sites beyond one footprint that shake at `strong_shaking_m_s2` for half a second now make the associator check liveness, even if they are too few for a search. The test is
  `test_few_strong_picks_among_many_silent_sites_ask_for_liveness`. Weaker picks still wait for the periodic search.
- **Cost:** One search for each failed cell and associator. A standby associator probes the aggregators that do not address it once a minute.
- **Test:** `tests/mesh/test_mostly_offline.py`.
