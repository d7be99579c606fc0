# A restart turned refused noise into an alert

- **Found by:** the mesh tester (a model), on 14 real nodes.
- **Symptom:** five nodes shook for 3 s, and the detector refused that because nine others were silent. All nodes restarted 7 s later, and an M3.7 sounded everywhere (5 of 5 trials).
- **Cause:** the nodes reported their saved picks again while all were still warming up, and so not sensing. The new detector had the picks, and none of the silence.
- **Fix:** a detector knows when its process started. If most records of a wave ended before that, it takes every site to have been sensing until the last of their updates. A site then counts as silent if the wave would have reached it 0.3 s earlier.
  Picks that a kill cut short have no such updates, and still complete a quorum as before.
- **Rejected:** a node that vouches for the time before its restart needs a write every second, and loses it in a power cut. Dropping old restored picks would lose a quake whose role holders had failed.
- **Cost:** if most of a network was already dead at a quake that got no alert, and the rest restarts within 30 s, the dead sites count against the saved picks.
- **Test:** `tests/mesh/test_earlier_observers.py`.

False alerts in virtual time, with 12 to 20 nodes, on the 14 of 18 seeds whose noise is refused without a fault:

| After the noise began | Before | After |
|---|--:|--:|
| All nodes restart, at 3 to 15 s | 11 | 0 |
| All nodes restart, at 1.5 to 3 s | 12 | 3 |
| Only the silent nodes restart, at 3 to 5 s | 14 | 12 |
| Only the silent nodes die, at 3 to 5 s | 14 | 14 |

## Open: only the silent nodes fail

The last two rows remain, as the expected failure of the same test file. An outage is noticed some time after it began, so the detector assumes that it preceded the picks. The nodes that knew better, which had received those picks and polled the others,
are mostly among the failed ones. Two designs were worked out and not built:

- Aggregators report when each offline member last answered. That helps only while they survive, and a poll samples six members, mostly before the wave would have reached them.
- An outage that is noticed over 3 s after the picks is taken to have followed them. That turns every alert that a slow failover delays into a miss. A quake causes outages, whereas noise does not.

An outage just *before* the noise gives the same false alert for as long as it lasts, and no rule can avoid that.
