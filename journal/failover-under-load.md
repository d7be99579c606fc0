# Failover while load stretches the timeouts

## Problem

With 12,000 real nodes, the last siren came 4.7 to 7.5 s after the first P under an emergency certificate or a partition.
`weak-boards/partition` with `--seed 95231` took 2.5 to 3.2 s. Virtual time with a core for each node showed neither.

## Reproduction

- **Dense.** 3,000 virtual nodes, seed 9402, at three times the fitted costs. A scratch harness grouped hosts as the real run groups processes: ten
  ordinary nodes on a core that is another 3.4 times slower, or three aggregators on one 1.5 times slower, each with a lognormal factor (sigma 0.5).
  With the committee killed, the median node was warned after 1.49 s (real: 1.64 s), and over 1% not within 4.5 s. The slowest groups
  cannot keep up with their own datagrams, so this model's last 1% says little.
- **Weak boards.** The campaign's partition case at 22 times the fitted costs, seeds 95231 to 95260. At 10 times, none of 40 was late.
- Traces of real processes showed the same waits: 760 nodes on saturated cores, and the weak-board case.

## Causes

A lag adds eight times its length to the timeout, so a burst leaves timeouts of 1 to 10 s. Four steps each waited for one:

1. With the committee killed, 99% of nodes held the certificate after 1.21 s, and then waited for their probes of the committee.
2. An associator reached a cell without aggregators only after two misses and a search.
3. An associator held the summaries of standby aggregators, but did not believe them.
4. Committee standbys got proposals only after the associators' search, and then waited to believe standby associators.

A plain `np.unique` also imports `numpy.ma` in a standby associator's first confirmation. That costs 30 ms of CPU time. On a weak
board, the stall was 0.65 s with it and 0.32 to 0.38 s without.

## Options

The idea is that of TCP's RACK: an answer to a later datagram is evidence that needs no timer. Changes are cumulative, and each dense figure is one run.

| Change | Case | Before | After |
|---|---|--:|--:|
| Trust a certificate once the majority is overtaken | Committee killed: nodes warned after 2 s, of 2,947 | 615 | 136 |
| | The same, 90% warned, s | 2.47 | 1.73 |
| Hedge the warning to a silent cell's standbys | Aggregators killed: nodes warned after 2 s, of 2,657 | 207 | 60 |
| Both | Partition by geography, of the smaller side's 1,036 | 218 | 106 |
| Search 25 committee candidates, send to responders at once, believe standbys of overtaken associators, and speculate only on routes with something to send | Partition by provider: first P to certificate, s | 2.15 | 1.58 |
| Search after one miss, pass over overtaken candidates, and prepare the emergency ballot before the proposal (with all rows above) | Weak boards: mean, s (late of 30) | 1.52 (16) | 1.39 (10) |
| Believe standbys of overtaken aggregators | The same | 1.39 (10) | 1.25 (8) |

The dense partition by provider scatters by 0.5 s between runs, and **no gain in its alert is shown**. With 1,600 nodes, seeds 1 to 3 took 0.80, 1.15 and
1.64 s before, and 1.12, 1.39 and 1.17 s without the early ballot and the last row.

Without faults, seed 800 started as many roles as before: 7 at 40 nodes per core, and 27 at 260. It sent 86 and 90 datagrams per node, against 81 and 77.
In three other pairs of runs (42 against 39, 38 against 39, and 38 each), the difference followed the number of versions. Seed 800 was not broken down.

## What failed

| Option | Result |
|---|---|
| A lag adds twice its length, since the socket is checked anyway | 238 late nodes instead of 136, and 185 instead of 60. False suspicions cost more. |
| Aggregators report overdue members as offline in a new partition | 1.33 s instead of 1.39 s, within the scatter. Not worth weakening the evidence against noise. |
| Every search passes over overtaken candidates | 1.29 s instead of 1.25 s |
| The early ballot alone | Seed 42220 took 1.63 s. The leader stepped down for one late member just before the proposal, and lost its turn. It now stays, as it does for a waiting quake. |

## What remains

A weak standby associator needs 0.6 to 0.8 s from its start to its confirmation, and 0.3 s for that. An emergency leader waits half a
stretched timeout before it excludes a slow member. Shortening that could cost a second ID, and was not tried.

**Recorded seed 73017025 now takes 1.60 s**, against 0.58 s before. One of its partitions has just healed, and two of the three associators still
suspect the whole shaken cell and have no summary from it. Suspects are rechecked by random samples, which these changes only reorder. The class is not repaired, and its rate was not measured.

## Choice

The design is in the commits "Fail over without waiting for timeouts that load has stretched" and "Keep an emergency leader while a warning is awaited". It was removed again:

- It still misses the 2 s target, and fails a recorded seed.
- A sensor node would accept a forged emergency certificate after 0.24 s of silence, however loaded the committee is. Every node that gets the forgery probes the committee,
  so the forgery itself might cause that silence. This was not measured.

The relay to a silent cell's standbys does not change whom a node trusts, and should be tried alone first.
