# The console

## Problem

The map must stay usable with 38,000 nodes and 15,000 picks, work without internet access, and keep members'
homes out of public view, without slowing the catalog's ingest.

## Drawing

Nodes and picks are painted on Leaflet canvas tiles, so a pan only moves finished tiles. One Leaflet marker per
node was not tried.

The first benchmark gave a median frame interval of 133 ms, which looked like a failure of that design. A
control with 100 nodes gave 117 ms: the cost was software compositing on one shared core, and `--disable-gpu`
did not help (150 and 133 ms). On four cores both sizes give 33 ms, and the page's main thread uses 11.5 to
14.2 ms a frame with 38,000 nodes against 9.4 to 12.0 ms with 100. It has not been measured with a GPU.

Picks first faded with age. In screenshots, a half-transparent yellow pick over a red offline node was the
orange of another problem, so picks now shrink instead.

## Serving

The page polls. Server-sent events would gain little, since picks reach the catalog 1 to 3 s late, and would
need notifications between catalog processes.

Health and coverage take about 1 s to compute for 38,000 nodes, so all visitors share one snapshot, kept for 20
times its cost. The first version measured that cost in elapsed time. In an overloaded demo the snapshot was
then over two minutes old, and a power cut never appeared. The cost is now the thread's CPU time.

## Coverage

An area is judged by the working nodes within 7.5 km of its center, since any two of those are within the
quorum's 15 km. That avoids a clique search and errs toward less coverage. Showing only the cells next to a node
left unexplained holes in a network of 60 nodes, so the grid now extends to about the same radius.

## Partitions

Lists of suspected peers were rejected on paper: they go stale, and a rebooted peer looks like a broken link. Nodes
report the role holders that answer them, and the console takes the connected components. Reports differ in age, so
a component counts only if one of its nodes has lost the committee and none reaches it.

The first version showed amber whenever a node was offline. In the screenshot of 38,000 nodes that was permanent, so
the limit is now a tenth.

## Notices

The gateway, not the catalog, notifies the operator. It already has the outputs, and it can report a dead catalog.
It sends its silent test to the console as an ordinary signed upload, which needs neither a token nor a table.

## Readiness, partitions and clusters after a quake

One node's dropout lost some area in 231 of 408 cases (generated pilots of 12, 30 and 60 nodes), and each turned
readiness red. Red now needs a quarter of the coverage; none of the 408 reaches that.

The catalog does not know which side of a partition an area was on. Reporting each node's warning time would cost a row
per node and event. An area now takes the side of the nearest node that picked or signed for an unlinked version. A side
without any alert is still invisible.

Rejected clusters were hidden for 60 s after any event. In 36 benchmark quakes, 15 clusters began after the S wave, and
5 of them over 5 s after it. Clusters are now hidden until then, so about one quake in seven lists its own coda.

That rule was then tried with generated samples, the real picker and the replay that the review runs. A bus started 30 or 8 s
before the origin of an M4.2, M5.2 or M6.2, or 12, 20, 30, 45 or 58 s after it. The networks were 10 pilots of 18 nodes with five
homes in one street, and 4 districts of 300. Of 294 buses, 289 triggered four or more sites, and all of those were listed. The
other five were lost in the coda. None of the 42 quakes listed a cluster by itself. On a running pilot of 18 processes, the console
listed a bus 28 s after an M5.6 and 22 s before the next quake.

## The demo's bus

Under 300 nodes a bus reaches only 1 km, so the Bus button caused one yellow dot somewhere on the map.

| Option | Outcome |
|---|---|
| A note that says why nothing is listed | The first attempt. The button still showed nothing. |
| Shake the nearest five sites, however distant | Not built. It would show a bus that is several kilometers wide. |
| A denser demo city | Not built. The quake would no longer cross the map. |
| Take the bus with the most sites among 400 draws, circle its nodes and list their picks | Chosen. The generator and the detector are unchanged. |

| Nodes | Sites shaken by one draw, in 20 cities | By the best of 400 |
|--:|---|---|
| 20 | 1 | 1 to 2 |
| 80 | 1 to 2, median 1 | 2 to 5, median 3 |
| 160 | 1 to 3, median 1 | 3 to 6, median 4 |
| 299 | 1 to 7, median 2 | 5 to 8, median 6 |

In three running demos of 160 nodes, the bus triggered 4, 5 and 4 sites and raised no alert. The last two were also listed as rejected
clusters. The empty list said "No cluster of 4 or more sites", but the smallest networks list a cluster of 3.

## Warning time

The map counted from an event's first version, which often sounds nowhere: it showed 3.3 s where residents had 2.5 s. It also showed a time with no
gateway running. An area's alarm is now the first live version whose signed area reaches intensity IV at its center, among those of the
ID that the receiver had, and no earlier than that receiver's first alert. Gateways report their first alerts as nodes do, so sirens and residents have separate maps.

Members report only the first version that they receive. One that fails between that and the version that sounds is therefore still counted. Reporting
each version would multiply the uploads after every quake.

## A gateway's line

It lagged by 90 to 200 s: a silent test every 60 s, a report every 30 s, a timeout of 180 s, and a snapshot that a large network rebuilds rarely. A gateway now
reports every 5 s, with whether it reaches the committee and four sensors, and the console reads that row directly. In the demo, a paused gateway turned red after
13.5 to 19.4 s, in four trials.
