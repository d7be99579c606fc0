# The independent check of 0.3.0

A model that wrote none of the code listed the promises of the brief and the manual, and checked the production commands against them. Its checker imports nothing from the product but the decoders
of the pick log and the roster, and excuses nothing, so each violation was then compared with the documented limits. Its scripts are not in this repository.

## Method

Each run has 20 nodes, two gateways, a catalog and a registrar in one network namespace. Its clients are four `subscribe` commands, 400 page streams, two JSON streams, a webhook and every node's siren.
Quakes of M4.3 to M5.6 arrive among 37 kinds of episode: kills, pauses, empty and old disks, partitions, wrong clocks, restores, resets, drills and cancellations. Three runs shared five cores, with no link delay.

| | `ef23e558`, seeds 7301 to 7303 | `1669618d`, seeds 7401 to 7403 |
|---|--:|--:|
| Quakes | 192 | 99 |
| Saved picks lost or doubled | 0 of 4,585 | 0 of 1,838 |
| Event IDs without a quake | 0 of 228 | 0 of 92 |
| Groups with a quorum that gave the quake no ID | 0 of 221 | **1** of 83 |
| Alerts over 1.5 s after the fourth pick | 0 of 221 | **1** of 82 |
| Page writes over 1 s after the gateway's JSON stream | 0 of 81,000 | 0 of 30,400 |
| Streams on which an ID's alarm area shrank | **5** | **3** |
| Runs of `cancel_command` during a real alarm | **5** of 159 | 0 of 82 |

The last of the six runs had only power cuts, empty disks, restarts in a partition and cancellations. The later commit precedes the penalty for power dips, which needs 500 sites.

## What it found

| Fault | State |
|---|---|
| After a node and its peers had restarted, an old cancellation stopped the siren 7 to 19 s into a real alarm, whose age nobody knew. | Repaired. The first test passed a fix that the real node would not have used, because the node loads its history before it knows its position. |
| [The alarm area can shrink after a partition](bugs/area-shrinks-after-a-partition.md). | Open |
| [A power cut can inflate a magnitude, and hide the next quakes](bugs/power-cut-inflates-the-magnitude.md). This is the missed and the late alert above. | Open |

The other violations fit the documented limits, though not each was traced:

- Ten quakes got a second ID. In the four that were traced, all nodes or half of them restarted within the alert's 30 s.
- Sirens sounded again after the loss of their disk (57 of 71) or a restart (9 of 4,760). A restarted subscriber repeats a live version, and its `sound`.
- Nodes that had lost their disk repeated an old `cancel_command` (5), or had not run a new one when the run ended, within `timeout_s` (18).

It does not cover the city's size, NAT, TLS, failure domains, a browser, push, CAP or the installer.

## Earlier reproductions

All 120 scripts of earlier bugs ran once at `b150ec3b`, eight at a time on five saturated cores, and 111 passed. The other nine ran again.

| Cases | Result |
|--:|---|
| 7 | They passed once adapted. Three took log entries for picks. The others expected an alarm after its expiry, picks from damaged records, a restore without `--no-roster`, or an earlier file name. |
| 1 | The aftershock after a quake's own damage alerted, but four nodes were not warned and one was late, on cores that were saturated for 96 of 116 s. It passed on a second run, with less load. |
| 1 | **It still fails in part.** With 4,398 committee changes and no checkpoint, a node with an empty disk sounded 6.2 and 7.1 s after a quake that came 10 s after its start. With checkpoints, it passed. |

## Campaigns at `3c258d53`

| Campaign | Passed | Failures |
|---|---|---|
| `fault_campaign --nodes 40 --seed 7200 --shard-count 9 --shard-index 4` | 17 of 17 | |
| `operations --nodes 16 --seed 7100`, seven cases with the upgrade from the last release | 6 of 7 | In `mixed`, 2 of 51 quakes. One began 0.13 s after a drill's sirens had muted the nodes, and got no ID. One alerted after 2.17 s while all nodes restarted on saturated cores. |

The operations campaign never exercised the verdict `strong_shaking`.
