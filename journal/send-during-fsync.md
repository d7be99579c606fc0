# Sending a pick during its fsync, or after it

## Problem

An SD card can take 200 ms for an fsync, against a target of 0.7 s from the first P-wave to a subscriber. Sending
first saves that time, but publishes a pick that a power cut can still remove from the node's log.

## Options

- **During** (kept). The node signs and sends the pick, then queues the write. It counts as saved only after the write.
- **After** (`c26cd66`, removed in `bb2c863`). The pick and its amplitude updates wait until the write is durable.

Sending first requires that a lost pick's sequence number is never reused. The original plan reserved numbers on disk.
That was not built, because an old or empty disk forgets the reservation. Each boot starts at a random 53-bit number
instead ([pick delivery](pick-delivery.md)), in both options.

## Measurements

60 node processes, citywide, default links, one quake per run, seeds 511-513, the options alternating, on 4 cores of an
AMD EPYC. A run takes about 25 s. The stand-in delays each commit by `fsync_ms`, and a kill during that delay loses the
write. The product code was that of `49fd0a7`. In a checkout of `c26cd66`:

```sh
./run python benchmarks/tradeoffs/measure_fsync.py runs/fsync --seeds 511 512 513 --fsync-ms 200  # or --fault crash, hung
```

First P to first subscriber, in seconds, for each seed:

| Disk of every node | During | After | Mean difference |
|---|---|---|--:|
| 1 ms fsync | 0.667, 0.611, 0.385 | 0.641, 0.590, 0.408 | -8 ms |
| 20 ms | 0.646, 0.637, 0.414 | 0.699, 0.596, 0.451 | +16 ms |
| 200 ms | 0.657, 0.613, 0.398 | 0.872, 0.808, 0.587 | +200 ms |
| Hung until 5 s after the first P | 0.694, 0.559, 0.424 | 5.308, 5.253, 5.276 | +4.7 s |
| 200 ms, with a power cut | 0.716, 1.455, 0.517 | 0.894, 0.979, 2.290 | +0.5 s |

Runs of one seed vary by about 40 ms, so the first two differences are within the noise. The three runs that sent after a
hung write broke promise 3. The other 27 passed every check.

The power cut kills every ordinary node 0.2 s after the fifth P arrival, and restarts it 3 s later:

| Sum of 3 runs | During | After |
|---|--:|--:|
| Picks acknowledged as saved / in the catalog | 55 / 55 | 56 / 56 |
| Reused sequence numbers | 0 | 0 |
| Evidence picks of an alert that are not among the catalog's picks | 4 of 12 | 0 of 12 |

## Decision

Send during the fsync. Waiting adds the whole fsync time, and makes the alert depend on the disks.

The cost is the last row: an alert can cite a pick that its node never saved. Promise 1 holds, since the pick was never
acknowledged, and the alert stays verifiable, since its certificate holds the signed pick. But the catalog's list of
picks lacks it.

## What failed or is unexplained

- The first attempt ran four clusters at once on the four cores. One seed then took 0.725 s and 0.884 s with the same
  option, so those runs (seeds 501-503) were discarded. The runs above were serial. Other work used the same cores in the
  idle scheduling class, so their reports still show saturated CPUs.
- With the power cut, seed 512 was 0.48 s slower when sending during the fsync. The cause was not traced. The two
  discarded pairs had the opposite sign (0.75 s and 0.42 s faster), and 4 of 8 evidence picks missing.
