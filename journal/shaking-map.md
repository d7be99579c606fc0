# A map for rescuers within seconds

## The problem

Peaks travelled with the 108 kB recordings. In a trial by a model, the map of 30 nodes was complete after 154 s, and 38,000 nodes need two hours by calculation. A node that lost its power was a gray dot.

## The route

Only the last option was built.

| Option | For 38,000 nodes | Verdict |
|---|---|---|
| The committee's shaking reports | Free | Levels saturate at 2.5 m/s², and are sent only while they can widen an alarm. |
| A peak in each node's upload | One slot every 38 s | Too slow |
| A datagram from each node to the catalog | 9,500 a second | Exact, but needs a UDP port that no HTTPS proxy forwards, and a process beside the catalog's busy event loop. |
| A new message to the aggregators | About 20 more datagrams a node | The target for a whole quake is 60. |
| Associators post the amplitude updates that they hold | 60 requests a second | Chosen. It changes no message of the mesh. |

An associator of 1,536 nodes spends up to 13 ms on each round of 2 s. The mesh offers the records on request, since an effect would cost every input of every node an allocation. The last of the
38,000 uploads of picks was stored after 44.1 to 45.1 s with the map (three runs), and after 44.0 s without it.

## Silence

Heartbeats come every 20 to 38 s, and a poll would add datagrams. But a shaking node's updates have a schedule, so a missing one shows a failure after about 5 s.

The first version read the records on which two aggregators agree. In a dense cell a late update goes to only two, so the death of either silenced every node of the cell. Reading each aggregator's
table cut the working nodes that were still listed at the end from 46 to 16 of 342, with 40% of the sites failing at random, and from 53 to 8 of 319 with the strongest failing (200 nodes, three quakes each).
The price is that one aggregator can raise peaks, as one associator could already.

Wrong guess: that 20 of 287 nodes were falsely silent in a long rupture because its later picks confuse the schedule. The simulator had stopped their pickers 25 s after the P wave, just before the last update. It is 2 without that.

In the whole city, the map of an M3 fell from 16,424 measured sites to 11,267: weak shaking ends without a last update, which looked overdue. A record of under 0.1 m/s² that has the S wave now stays measured.
The benchmark's quakes were all too strong to show that. It also missed the catalog's [saturation](catalog-scale.md#upload-workers), since it had one quake and no storm.

## The sites that shook most are the ones that fail

With failures at random, interpolating between the survivors is unbiased. If the strongest 40% fail at their S wave, it is not. Their P waves are known, though, and the published relations give the ratio of the two.
The table has the bias of the cells that lost every site, 10 s after the S wave, for 100 nodes in 1,400 km². Reading each aggregator's table changed in the same step, and matters little in so sparse a network.

| | M5.5, finite | M6.3 | M7, finite |
|---|--:|--:|--:|
| The P wave's peak as a lower bound | -1.00 | -1.18 | -1.79 |
| Scaled to the S wave | -0.62 | -1.01 | -1.77 |

**The bias remains for large quakes,** probably because their P wave is still growing when the S wave arrives. The generator uses the same relations, so real gains may be smaller. No constant was fitted. The manual's table is from other seeds.

## Accuracy

`python -m benchmarks shaking_map` runs the real picker and mesh in virtual time, with 300 or 1,200 nodes, quakes of M5.5 to M7, and no recordings. The table has the range of its runs'
mean errors, in units of intensity, against each cell's true median. *Dense* is the city's 27 nodes per km².

| Network; sites that fail at their S wave | Runs | Source forecast alone | Map, 10 s after the S wave | 30 s after | Failed nodes listed | Working nodes listed: ever; at the end |
|---|--:|--:|--:|--:|--:|--:|
| Dense; none | 3 | 0.8 to 2.1 | 0.1 to 0.4 | 0.1 | | 1.4%; 0.7% |
| Dense; 40% at random | 5 | 0.4 to 3.8 | 0.2 to 0.6 | 0.2 to 0.3 | 95% | 13%; 2.2% |
| Dense; the 40% that shake most | 3 | 0.3 to 2.3 | 0.3 to 0.7 | 0.3 to 0.6 | 97% | 18%; 7.7% |
| 300 nodes in 1,400 km²; 40% at random | 3 | 0.7 to 2.4 | 0.4 to 0.6 | 0.4 to 0.6 | 98% | 7.1%; 2.3% |

A failure is listed after about 5 s. A large rupture keeps growing, so its map is too low at first. In the sparse network, up to 27% of the cells that had lost every site were over a unit too low.

## Working sites that were listed as silent

The table above precedes two repairs. Late updates went unacknowledged to two aggregators, and with 40% of the sites failing, both die in 16% of the cells. And the picker drops its tracker when the shaking ends,
without a last update. The variants had 300 dense nodes and four quakes (seeds 1 to 4).

| The updates at 3, 6, 12 and 24 s | Working nodes ever listed, of 706, with random failures | Of 673, if the strongest fail |
|---|--:|--:|
| As before | 91 | 86 |
| To all three aggregators | 38 | 50 |
| Acknowledged by all three, so that the route fails over | 22 | 25 |

An acknowledgement from only one aggregator saved no datagrams in the two quakes for which it ran. Of the 13 that were left in an M5.5, 11 had stopped after an update that already showed the decay.
A record now ends once its shaking is under 0.5 m/s² and 70% of its peak. A site that fails after that is no longer listed.

The update at 3 s competes with the alarm, so it only goes to all three. The later ones are acknowledged. Both apply from a peak of 0.1 m/s² on. With both repairs, on four fresh quakes for each row (seeds 11 to 14):

| Network; sites that fail | Working nodes | Ever listed: before; after | At the end | Failed nodes listed, both times |
|---|--:|--:|--:|--:|
| Dense; none | 1,193 | 22; 15 | 14; 8 | |
| Dense; 40% at random | 716 | 78; 12 | 17; 5 | 476 of 484 |
| Dense; the 40% that shake most | 668 | 81; 12 | 25; 6 | 527 of 532 |
| 300 nodes in 1,400 km²; 40% at random | 716 | 28; 15 | 14; 4 | 407 of 411 |

**The cost** is 7.5% more datagrams over a minute with one quake and no failure (10% if the update at 3 s is acknowledged too). With failures there are no more than before. The alarm's time was not measured.
Most runs without damage have a few Wi-Fi dropouts, and the nodes that are still listed were not traced.

## A floor for the cells that lost every site: not kept

The bias of those cells, 10 s after the median S wave, for 100 nodes in 1,400 km². Each entry is the range of four quakes.

| Such a cell is at least | The strongest 40% fail | 40% fail at random |
|---|--:|--:|
| No floor | -1.8 to -0.8 | -0.1 to 0.0 |
| The forecast times the survivors' third quartile of residuals | -1.3 to -0.7 | +0.4 to +0.7 |
| The same with the 90th percentile | -1.0 to -0.5 | +0.8 to +1.1 |
| The survivors' 90th percentile of peaks | -1.2 to -0.7 | +1.1 to +1.8 |
| The source's forecast | -1.3 to -0.8 | -0.1 to 0.0 |
| No floor, on four fresh quakes | -1.8 to -0.7 | -0.5 to +0.1 |
| The source's forecast, on those | -1.1 to +1.3 | **-0.2 to +1.9** |

Each floor moves the error to the other case, since the reports do not show why a site failed. The forecast looked free only because it was too low in the first four quakes.

## ShakeMap

One station for each site would publish the homes, so each measured cell is one. `StationList.loadFromFiles` returned all 701 stations of a test map, with the PGA within 0.05%. `Origin.fromFile` read `event.xml`, with
its imports of OpenQuake and ObsPy replaced by mocks.
