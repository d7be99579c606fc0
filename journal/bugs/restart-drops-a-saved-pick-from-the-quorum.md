# A restarted node does not report its saved pick again, so a quorum stays incomplete

- **Found by:** the last operations campaign, `mixed` 9412: "no alert left on the side of the qualifying pick of node-9". Traced from its history, logs and snapshots.
- **Symptom:** an M4.2 warned nobody. All 26 nodes were killed as its P wave crossed the network, and 20 were running again within 1.4 s.
- **Cause:** `Reporter` keeps its open picks in memory. At its start, a node restores certificates, but not the fresh picks of its pick log, which only reach
  the catalog. The aggregators and associators had lost their copies in the same kill. The checker rightly counts a pick that was saved before a kill.
- **Not the load:** no member waited over 0.24 s for a core during that quake, and each later pick reached all three associators within 0.5 s.
- **Fix:** The pick log's thread also writes the last three picks to `fresh-picks.bin`, with the host's boot ID and both clocks. The next process reports
  them again, unless the host has rebooted or its wall clock has stepped. Reading the pick log and trusting the wall clock would be wrong: a board without a
  real-time clock resumes at the time of its power cut, so a whole network's picks of any age look fresh together, and alert.
- **After a reboot:** the age is known if the kernel's bound on the clock's error (`adjtimex`) was under 1 s at the pick, and is again. The node polls that bound for 30 s.
  The peers' time cannot replace it: after a common power cut, every board agrees on the time of the cut, and an outage of 5 s and one of a day give identical inputs.
  A peer's uptime does not help either, since its clock may have resumed at an earlier save. The file is synced from a pick's update at 1 s on, unless a warning has
  come, so a dense quake pays for almost no sync. The virtual simulator's reboot stands for a host without NTP. Tests: `tests/node/test_fresh_picks.py`.
- **The simulated disk** spared that file, and all others but the pick log and the copies. An audit hook now fails every file of a node. That showed a read of the peers file on the
  event loop, which is fixed, and that a node sounds again if it restarts while its disk cannot record the first alarm. Its state is then that of a node that never sounded.
- **False alerts:** `python -m benchmarks.restarted_picks 330000 300` restarts 50 to 100% of the nodes just after a burst of noise or a quake's onset. Restored picks without
  their updates made 1 of 200 bursts alert (seed 330178), against none without them: the updates were what had refuted it. The latest update is now saved too, except in a
  warning's first 4 s. On the same seeds, at a later commit, no burst alerts, and the checker finds 2 of 100 quakes missed, against 3 without saved picks. In both, the kill
  destroyed the evidence. In seed 330072, 100 nodes within one footprint are killed 0.18 s into an M3.8, so only 11 of 89 sites pick and none measures the shaking: a bus gives the same input. In 330285, the
  model confirms nine picks that have no quorum within 15 km. The checker's quorum adds to three of them the S pick of a restarted node, 2.2 s after their P wave, which belongs to no wave that the detector could cite.
- **Test:** `test_pick_saved_before_a_restart_completes_a_quorum` and `test_saved_picks_of_unknown_or_excessive_age_are_not_reported`.

| Seconds from the qualifying pick | Record |
|--:|---|
| -2.63 | node-10 picks the P wave, and saves the pick. |
| -2.54, -2.36 | Six nodes are killed, and then the other 20, with node-10. |
| -1.80 to -1.03 | Those 20 are running again, after the P wave has passed. |
| -0.69, -0.08, 0 | node-12, node-11 and node-9 pick the S wave. The associators' snapshots have these three picks only, and there is no proposal. |
| 0.84 | The catalog receives the pick of node-10. |

Each associator's recorded inputs and liveness were replayed in the detector. All three refuse the quake with `NO_QUORUM`. With node-10 live and its pick added
(assumed to be vertical, without updates), all three detect it 0.45 s after the qualifying pick. That depends on the restarted nodes not yet counting as
witnesses, which lasted until about 2.3 s: with all 20 live from the start, the four picks are refused.

The same seed [missed an M4.3 in an earlier campaign](../campaigns-after-0.2.0.md). That miss was not traced, and a seed does not fix the timing, so its cause may differ.

## The same campaign's upgrade from 0.1.0 (seed 9406)

Both failures are the [known misses of release 0.1.0](operations-campaign-misses.md): all three associators (node-12, node-22 and node-24) still ran it.
No member waited over 0.2 s for a core.

| Failure | Associators | Upgraded committee members |
|---|---|---|
| An M4.1 was missed, although 20 nodes picked its P wave within 0.5 s. | None proposed it. | 1 of 5 |
| An alert took 9.0 s. | Only node-12 proposed in time. node-22 added the second proposal 8 s later, just after its restart with the new release. | 2 of 5 |
