# A small network missed a weak quake in a coda, or was late (partly open)

- **Found by:** the operations campaign, on the sides of a partition. The associators' snapshots, and replays of that swarm for 8 to 13 of 24 nodes, showed the causes.
- **Symptom:** an M4.1 to M4.4, 9 s after another, alerted after 1.6 to 3 s or never. The earlier quake was then often reissued as M5.4 to M6.6.
- **Causes and fixes:** all but the third apply only up to 50 live sites.

| Cause | Fix | Test |
|---|---|---|
| Sites that missed the P wave picked the S wave, and one diffuse fit to both phases was refused. | A refused wave is fitted again without the later horizontal picks. | `test_partition_sides.py` |
| The model refused four or five weak P picks, although their S wave followed. | Each site with an S pick adds 1.5 to the log odds, for up to three. | The same |
| A confirmed vertical wave was absorbed as coda because it was diffuse. | That no longer applies once the earlier shaking has ended, in a network of any size. | The same, `test_coda.py` and `test_backlog.py` |
| A track of age 6 s was updated only every 2 s. It had not seen a reported decay, so the next quake seemed more of its rupture. | It is updated every 0.5 s until it has decayed. | `test_backlog.py` |

- **Original cases:** replayed from its snapshots, an alert that took 1.63 s takes 0.93 s, and a quake that one associator never proposed takes 0.4 s. The campaign's
  earlier misses (11 nodes, and `mixed` 9412) were not replayed.
- **Cost:** up to two more fits for a refusal, and the false events in the table. One quake that had been on time was late.
- **Tried:** on the seeds used for tuning, 46 of 1,728 hard cases were missed. The second fit left 25, the S picks 18 (as with 2.5 for each), and the third fix 14.
  Requiring an observed S wave for the third left 15, and 7 instead of 5 of 288 takeovers. Applied to picks files too, it gave a second ID to a recorded test case.
- **Open:** the model still refuses some sets of four weak picks, an expected failure in `test_partition_sides.py`. A burst 1 s ahead of the quake can
  [take its place](burst-ahead-of-a-quake.md). The weights were not fitted again.

| Unseen seeds | Cases | Before | After |
|---|--:|--:|--:|
| Hard cases, missed and late: three quakes of that swarm at 8 to 13 nodes, the last with four to seven P picks | 960 | 16, 17 | 8, 13 |
| The same: a further ID; a magnitude over 5.3 after 5 s | 960 | 3; 9 | 4; 4 |
| Takeovers from 3 s before to 8 s after a quake of that swarm, at 9 to 16 nodes: missed | 304 | 4 | 1 |
| `sequence` at 8 to 50 nodes, 200 seeds from 9200000: missed, late | 307 | 18, 4 | 13, 3 |
| `real`, `inside`, `deep`, `outside`, `sideways` and `tilted`, the same: late, second ID | 879 | 12, 7 | 11, 7 |
| `coda-noise`, 130 seeds from 9300000: missed, late | 499 | 133, 11 | 122, 12 |
| The same: false events | about 950 | 11 | 12 |
| `overlaps`, 48 seeds: missed, late | 328 | 30, 15 | 29, 13 |
| `general`, 150 seeds: missed, late | 452 | 10, 13 | 10, 13 |
| Both: false events | 1,798 | 5 | 5 |

The last five rows have only the cases with amplitude updates and up to 150 live nodes. The additional late quake of `coda-noise` is a balance: two missed ones became late, and one late one timely.
Before the fixes, ordinary sides of 11 and 13 nodes, with instant delivery, missed none of 1,535 quakes, and sides of 8 missed 2 of 767.

## Release 0.1.0

It misses quakes of this swarm without any upgrade: its own picker and replay missed 2 of 96 at 24 nodes. The code before these fixes missed none of 768.

## A regression in a fragment

At first the second fit applied to any detector with up to 50 *live* sites, as in the tables. Recorded seed 85332 then failed: in a fragment of a tenth of the network, the
checker found a false alert, and none for the quake until the partition healed 7 s later. The fit now applies only to networks of up to 50 sites,
which restores the earlier behavior of such fragments. **No proposal was lost.** With that limit lifted again, the emergency alert leaves 0.05 s after the qualifying pick, and is later merged with the quake's.
But a burst began with the first P wave, and four of the six picks that the alert cites are its own, 0.65 to 1.1 s ahead of the P wave. The checker rightly does not count that as the quake's alert. It is
[a burst ahead of a quake](burst-ahead-of-a-quake.md), which is still open.
The rows for the swarm and `sequence` are from networks of that size, but the last five were not measured again.
