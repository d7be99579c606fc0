# The committee, or the first confirmer

## Problem

After an associator has confirmed a quake, the alert waits for a second associator and for one round of
[the committee](committee.md). The associator could issue it at once. How much time would that save, and how many
duplicate IDs would it cause?

## Options

The alternative is `a9ad182`, removed in `6667d35`. An associator signs the first version alone, and sends it directly to
the gateways, the committee, and the associators of its own and the adjacent districts. One that already knows a matching
event suppresses its own. The committee still issues updates and merges duplicates, after the warning.

| Option | An associator that has confirmed waits for |
|---|---|
| Committee (kept) | A second associator and a majority |
| At once | Nothing |
| Ranked | 60 ms for each better-ranked associator of its district |
| Random | 0 to 400 ms, uniformly distributed |

## Measurements

Virtual time, default links, 400 nodes in 3 or 4 districts, both layouts, seeds 501-506 (odd ones with 0.2 s site delays):
12 quakes per row, with the same picks for every option. Faults start 0.2 s before the first P. A run ends 0.6 s after
both gateways are warned. The product code was that of `49fd0a7`. In a checkout of `a9ad182` (about 7 minutes on 4 cores):

```sh
./run python benchmarks/tradeoffs/measure_virtual.py runs/cache 501 6 --district-size-max 200 --tail-s 0.6 \
  --designs current first first-ranked first-random --cases quake associator leader mid-round majority west
```

The difference is taken quake by quake. A violation is a run in which the checker found two IDs in one connected partition.

| Fault | Option | First P to gateway, s: median / worst | Difference, ms: median (range) | Violations | Most IDs |
|---|---|---|---|--:|--:|
| None | Committee | 0.52 / 0.97 | | 0 | 1 |
| | At once | 0.49 / 0.93 | -30 (-46 to -19) | 9 | 3 |
| | Ranked | 0.50 / 0.94 | -23 (-37 to -8) | 2 | 3 |
| | Random | 0.56 / 1.09 | +60 (-29 to +263) | 0 | 1 |
| Each district's first associator killed | Committee | 0.55 / 0.97 | | 0 | 1 |
| | At once | 0.49 / 0.94 | -39 (-81 to -26) | 11 | 5 |
| | Ranked | 0.57 / 0.99 | +24 (-1 to +44) | 5 | 2 |
| The first two committee members killed | Committee | 0.57 / 0.95 | | 0 | 1 |
| | At once | 0.48 / 0.91 | -48 (-196 to -30) | 10 | 4 |
| | Ranked | 0.49 / 0.93 | -44 (-197 to +12) | 3 | 2 |
| | Random | 0.57 / 0.96 | +44 (-142 to +164) | 0 | 1 |
| The same, each at its first `Accept` | Committee | 0.57 / 0.98 | | 0 | 1 |
| | At once | 0.49 / 0.93 | -53 (-246 to -30) | 9 | 3 |
| | Ranked | 0.50 / 0.94 | -48 (-226 to -22) | 2 | 3 |
| Three committee members killed | Committee | 0.65 / 0.96 | | 0 | 1 |
| | At once | 0.48 / 0.93 | -93 (-301 to -28) | 10 | 5 |
| | Ranked | 0.50 / 0.93 | -67 (-282 to +2) | 2 | 3 |
| Western half cut off (two IDs are correct) | Committee | 0.58 / 1.08 | | 0 | 2 |
| | At once | 0.53 / 1.04 | -44 (-189 to -29) | 9 | 6 |
| | Ranked | 0.54 / 1.08 | -25 (-189 to -7) | 3 | 4 |

No option missed a quake or broke promise 3. No receiver was warned twice, because receivers treat a second ID for the
same quake as part of the same warning.

## Decision

Keep the committee. Issuing at once is faster in every run, but it broke promise 4 in 58 of 72, against none. The
associators receive the same summaries at nearly the same time, so several confirm before an announcement can arrive.
Ranking them left 17 violations in 72 runs, since it orders only the associators of one district, and it is slower than
the committee when the first has failed. The random delay had no duplicate in 24 runs, but it guarantees nothing and costs
more than agreement does. Every variant also lets one associator's key issue an alert.

## Limits

Computation takes no virtual time, which favors the committee: on live nodes its round took
[0.04-0.07 s](committee.md), and slow boards need longer. The runs are too short to measure merging, and 12 quakes give
no p99.
