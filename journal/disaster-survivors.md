# The survivors of a disaster

## Problem

`disaster` failed on 3,800 real processes, with 3 unwarned nodes and about 450 late warnings and alarms. One node was over 20 s late in both runs. The records were not kept, so the causes had to be found again.

| Run, before any change | Result |
|---|---|
| Virtual time, the same 3,800 nodes and seed, two quakes | Two slow warnings in the aftershock, in cells with one relay and with none. The main shock passes. That node has a Wi-Fi dropout from second 27 to 53, during which its three aggregators and all three relays fail. |
| Virtual time, 1,200 nodes, two quakes, 3 seeds | All pass. |
| Virtual time, 300 nodes with a city's relays and 55 to 70% failing, 5 seeds | One slow warning, of a node like that one |
| The same with 400 nodes, 63 on a core, 4 seeds | One late alert and one slow alarm, both in the aftershock |
| Real processes, 500 nodes, 63 on a core, two quakes | Both quakes pass. 34 nodes were up to 1 s late when all failed nodes returned at once during the second alert, and 114 processes started. |
| Real processes, 800 nodes | 5 unwarned and 175 slow. It proves nothing, since virtual runs shared the cores with its nodes of the lowest priority. |

So most failures on real processes were probably waits for a core. Three mechanisms were at fault too.

## Causes

1. **Copies for failed members filled the uplinks.** After the disaster, two thirds of each version's copies went to members that were known to have failed, since such a member may still receive. That kept an
   aggregator's uplink 0.4 s behind, and its relay's too. The next version waited, and so did the acknowledgements, which raised the timeouts to 4 s.
2. **A third of the cells had no relay.** Above 1,024 nodes, all three are homes. The survivors kept sending through them, so live neighbors suspected each other and formed separate sets of aggregators. Only lookups
   through a gateway joined them, six every 4 s from each node.
3. **Nobody could reach a home that had missed the alert** and lost its aggregators and relays. Its own probes got answers whose digests showed the alert, and it ignored those.

## Changes

Ten seeds of 300 homes with a city's relays. 50 to 70% of them, three committee members and a gateway fail, and an M6 follows 42 s later. Each row adds to the one above. Times are means over the runs, from the first P wave.

| Change | Qualifying pick to alert, s | 95% warned, s | 50% / 95% alarmed, s | Datagrams a node in 8 s | Failed runs |
|---|--:|--:|--:|--:|--:|
| None | 0.90 | 1.72 | 2.00 / 2.92 | 139 | 0 |
| Copies for failed members take an idle uplink, at the aggregator and the relay; failed relays are skipped; a home fetches the alert | 0.90 | 1.63 | 1.73 / 2.36 | 119 | 2 |
| **Not kept:** proposals for the committee's standbys take an idle uplink | 0.90 | 1.63 | 1.75 / 2.38 | 117 | 1 |
| Six spare relays, used while fewer than two relays answer | 0.91 | 1.61 | 1.69 / 2.22 | 111 | 0 |

The second row's parts were not measured apart. Skipping failed relays and fetching the alert alone changed the datagrams of four whole runs by under 2%. Its two failures were slow warnings of cause 2: a cell whose only
relay was overloaded, and one without any.

Gateways as the spare relays would need no new list, but a city's survivors would send them an estimated 75,000 probes a second for their failed neighbors.

## Afterwards

| `disaster`, one run each | Result |
|---|---|
| Virtual time, 3,800 nodes, seed 8202, two quakes | Passes. |
| Real processes, 3,800 nodes, 30 on a core, seed 8202, two real power losses (11af8cb) | Nobody unwarned, and no late alarm. **Four warnings took 2.2 to 3.2 s,** so it still fails. The earlier run had 63 nodes on a core, and the two gains were not separated. |
| Real processes, 1,000 nodes, 100 on a core, new seed (ef23e558), stopped after four quakes | Nobody unwarned, and no late alarm. **43 warnings took 2.0 to 3.1 s,** 35 of them in the main shock. |
| Real processes, 300 nodes, 30 on a core, new seed (1669618d) | **Passes every check** in all eight quakes. |
| Real processes, 38,000 nodes | [Fails badly](bugs/disaster-at-city-density.md). |

Those four warnings were in two cells that had lost all three default aggregators and all three relays, and the certificates were emergency ones. One cell had lost all six spares too, as about a tenth of such cells do
when 68% of the nodes fail. In the other, three or four spares ran, and the other survivors had the alert within 1.3 s. The records have no datagrams, so the waits were not traced. A longer list of spares was not tried.

Fresh schedules on ef23e558: all 72 of `97000000 72` pass, and 72 of `5000003000 76` on home links. Three of the four failures are late alerts, of 1.5, 1.9 and 3.6 s. In seed 5000003023, symmetric homes waited 8 s, while both gateways
were cut off and every reachable home was paused; it fails alike before these changes. The earlier 8 failures in 76 were other seeds, so a lower rate is not established.

## New partitions on home links

The same changes in 24 seeds of 80 or 200 homes, cut in two between 0.5 s before and 0.7 s after the first P wave:

| | Qualifying pick to the slower side's alert, mean s | 50% / 95% alarmed, s | Datagrams a node in 8 s | Late runs |
|---|--:|--:|--:|--:|
| Before | 1.27 | 2.49 / 3.83 | 726 | 6 |
| After | 1.30 | 2.32 / 3.47 | 673 | 5 |

**Late alerts were not repaired.** In four traces, the cut came during the decision, the standbys needed 0.5 to 1.1 s to find each other, and the emergency round another 0.2 to 0.7 s, since each of its five members must first believe two standby associators.

Two more of those runs warned twice, as recorded seed 3100000065 did. That is the detector's error: see [two arcs of one front](bugs/two-arcs-of-one-front.md).
