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

## ShakeMap

One station for each site would publish the homes, so each measured cell is one. `StationList.loadFromFiles` returned all 701 stations of a test map, with the PGA within 0.05%. `Origin.fromFile` read `event.xml`, with
its imports of OpenQuake and ObsPy replaced by mocks.
