# Patches of strong shaking

## Problem

In the whole city, an M3 shook 34 nodes on two patches of soft ground at intensity V, and nobody was alarmed ([run 4](where-the-time-goes.md)). The checker requires an alarm where four of the eight nearest sites shake
strongly. A neighborhood's level needs 11 sites and a quarter of up to 700, because of buses and stolen keys. The two agreed only in sparse networks.

The reports had a second gap. After 3 s, a node reported its peak only when it had grown by 50%, and a dense cell omitted the updates at 2, 4 and 5 s. That averages out over a neighborhood, but not over four sites.

## Design

A site is in a *patch* if half of its eight nearest picking sites have reached 0.38 m/s². It gets a zone of 3 km, as an ordinary peak whose level alarms that far, so the wire format and the committee are unchanged.
Three conditions stand in for the 11 sites:

1. A confirmed event's waves explain the picks. A patch starts no event.
2. A quarter of the neighborhood, and 11 sites or a majority, has reached 0.06 m/s² (intensity III) since that event's origin. In the ground truth of 801 small quakes with a patch, at five densities, the upper quartile
   was at least 0.165 m/s². The margin allows for reports that hold only the P wave.
3. Its earliest strong pick is 1.5 s old.

The picker reports the crossing of 0.38 m/s². From 2 s after the pick, node and aggregator treat it as urgent while unalarmed residents live within about 10 km.

## Options

| Option | Result |
|---|---|
| No third condition, and the crossing urgent from the pick on | The least margin to the checker's deadline was 3.2 s instead of 2.3 s. But one of three large quakes needed a further version: its p99 rose from 1.33 to 1.42 s, and the associators' busiest second by 18%. With both changes, its times and datagrams equal the old ones. |
| Half of the neighborhood at 0.04 m/s² as the second condition | 28 instead of 41 noise cases add a patch. It has less margin when nodes are dead but not yet suspected, so it was not adopted. |
| Unexplained patches widen a recent event, if three quarters of the neighborhood have 0.06 m/s² within 6 s | The noise cases that could widen a recent quake rose from 37 to 69 of 1,632. Rejected. |

## Results

The checker judged the real mesh in virtual time. The first three rows precede the third condition.

| Cases | Before | After |
|---|---|---|
| 12 new quakes of M2.7 to M4.4 among 1,500 nodes at the city's density, chosen from the ground truth for a patch in weak shaking | 3 failed | 0 |
| Run 4's M3 among 38,000 nodes | Failed, on real processes | Passes. It alarms 3.7% of the nodes, and 0.5% needlessly. |
| 60 quakes of M3 to M4.5 among 60 nodes in 1,400 km² | Not run | 0 failed |
| Three new quakes among 38,000 nodes: a finite M4.2 (before the third condition), an M3.2 and an M3.0 | Not run | 0 failed |
| Six of the first row, with a fifth of the nodes offline | Not run | 0 failed |

The mean share of needless alarms in the first row's districts of 56 km² rose from 8.0 to 10.8%. In a replay of 540 quakes in pilots and 85 among 1,000 nodes, only one group changed: from 0.5 to 0.6% for M2.5 to M3.5 in pilots.

**Noise has one more way to widen a real quake's alarm.** Of 1,632 noise cases (`alarms noise --seeds 120`), 90 already widen a simultaneous quake. A further 41 now add a patch to one: 17 of sirens, 10 of power faults, 11 of thunder or booms, and 3 of
several buses. That counts noise which supplies the second condition by itself. In a quake that is felt, one bus or four stolen keys suffice. The cases that start an event (0) or widen a recent one (37) cannot change.

**Still open:** a patch of a quake that gets no event, and whose picks no other event explains. Five of 15 pairs of small quakes, 1 to 15 s apart, had a missed quake. None of them failed `strong_shaking`.
