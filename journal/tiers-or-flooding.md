# Tiered summaries, or flooding to the nearest neighbors

## Problem

A pick reaches the detector in two hops, with up to 30 ms of batching between them, and both tiers must fail over in a
partition. Sending picks directly to neighbors would need neither. Are the tiers worth that cost?

## Options

- **Tiers** (kept). Three aggregators summarize a cell, and three associators run the detector on a district.
- **Flooding to k** (`7dca451`, removed in `1a017af`). Every node receives the picks and amplitude updates of its k
  nearest nodes, without acknowledgements, and runs the same detector on them. It probes silent neighbors only when they
  block a decision. The committee believes any two nodes. The committee and the alert's distribution tree are unchanged.

## Measurements

Virtual time on an AMD EPYC, default links, 400 nodes, the same picks for every option. *Dense* is the `district` layout
and *sparse* is `citywide`. Odd seeds have 0.2 s site delays. The product code was that of `49fd0a7`. In a checkout of
`7dca451` (about 25 minutes on 4 cores):

```sh
measure="./run python benchmarks/tradeoffs/measure_virtual.py runs/cache"
designs="--designs current flood-16 flood-48 flood-144"
$measure 501 6 $designs                      # latency
$measure 501 2 $designs --cases idle bursts
$measure 504 1 $designs --tail-s 4           # peak load
$measure 501 4 --designs current flood-48 flood-144 --cases west provider
```

### Latency and false alerts

Each row has 6 quakes, compared quake by quake, and separately 28 bus and construction bursts in 140 s, up to three
scheduled together.

| Layout | Option | First P to gateway, s: median / worst | Difference, ms: median (range) | First epicenter error, km: median | Missed | False alerts in 28 bursts |
|---|---|---|---|--:|--:|--:|
| Dense | Tiers | 0.42 / 0.97 | | 0.6 | 0 | 0 |
| | k = 16 | 0.73 / 1.06 | +287 (+95 to +389) | 2.5 | 0 | 0 |
| | k = 48 | 0.58 / 0.97 | +116 (+4 to +335) | 2.8 | 0 | 0 |
| | k = 144 | 0.49 / 0.96 | +16 (-66 to +247) | 0.8 | 0 | 0 |
| Sparse | Tiers | 0.60 / 0.78 | | 0.3 | 0 | 0 |
| | k = 16 | 0.49 / 0.70 | -121 (-178 to +9) | 1.0 | 1 | 8 |
| | k = 48 | 0.60 / 1.22 | -95 (-193 to +555) | 0.9 | 1 | 5 |
| | k = 144 | 0.55 / 0.77 | -50 (-56 to -14) | 0.2 | 0 | 1 |

Both misses are seed 502, and followed a false alert. With k = 16 that alert came 1.5 s before the first P of an M4.2,
19 km away, and the quake had no alert of its own in the 4 s observed. Which step suppressed it was not traced.

### A partition 0.2 s before the first P

Qualifying pick to alert on the slower side, in seconds, median / worst of 4 quakes:

| Option | Dense, western half | Dense, random 30% | Sparse, western half | Sparse, random 30% |
|---|---|---|---|---|
| Tiers | 0.67 / 0.73 | 0.55 / 0.63 | 0.92 / 0.95 | 0.71 / 1.17 |
| k = 48 | 0.79 / 0.96 | 0.77 / 0.97 | a side had no alert in 2 runs | a side had no alert in 2 runs |
| k = 144 | 0.59 / 0.78 | 0.50 / 0.79 | 0.92 / 1.34 | 0.63 / 0.76 |

With k = 48, two runs of each sparse case also had a false alert.

### Load per node and second

Datagrams count both directions. CPU time covers the mesh and the detector, without the picker or system calls. Idle and
burst figures are means over 60 s of 2 runs. The peak is each node's busiest second among the first four of one quake.

| Layout | Option | Idle, median node: datagrams / CPU ms | Bursts, median node | Peak, median node | Peak, busiest node |
|---|---|---|---|---|---|
| Dense | Tiers | 0.52 / 0.02 | 3.3 / 0.1 | 24 / 1.3 | 1,172 / 122 |
| | k = 16 | 0.58 / 0.02 | 5.8 / 2.1 | 99 / 41 | 774 / 285 |
| | k = 48 | 0.77 / 0.04 | 15 / 4.7 | 214 / 53 | 697 / 122 |
| | k = 144 | 1.12 / 0.08 | 35 / 13 | 565 / 57 | 2,467 / 1,147 |
| Sparse | Tiers | 0.50 / 0.02 | 3.0 / 0.1 | 12 / 0.9 | 539 / 89 |
| | k = 16 | 0.51 / 0.02 | 5.7 / 1.8 | 46 / 25 | 402 / 78 |
| | k = 48 | 0.68 / 0.04 | 14 / 4.5 | 112 / 37 | 406 / 87 |
| | k = 144 | 1.05 / 0.06 | 37 / 12 | 316 / 45 | 963 / 396 |

When idle, the busiest node had 38-45 datagrams a second with every option. During bursts flooding spreads the work: its
busiest node used 8-33 ms of CPU time a second, against 55-65 ms with tiers.

## Decision

Keep the tiers: they are the only option without a false alert, and have the lowest median latency at city density.
A small neighborhood is hardly larger than one burst. Dense, its detector needs longer to decide. Sparse, it decides
early, and 400 detectors have many more chances to be wrong than three.

Flooding does win on latency in a sparse network. With k = 144 it was faster in all 6 quakes, by 50 ms, and its median
in a partition was equal or lower. It paid with one false alert in 28 bursts, against a target of one a year, and with
45-50 times the median node's CPU time at the peak.

## Limits and mistakes

- The decision rule was tuned for districts, and not again for neighborhoods. A stricter one would trade flooding's false
  alerts for latency. A burst of 30 among 400 sparse nodes is also far wider than a real bus can shake.
- Two omissions favor flooding: computation takes no virtual time, and no keepalives hold k paths open through NAT.
- The first script ended a run at the first alert, even a false one, so the two misses could have been artifacts. Both
  remained after that was fixed.
