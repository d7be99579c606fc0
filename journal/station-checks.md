# Station checks

A slow sensor clock, a unit 1,000 times off, a siren that exits 1, a cloned card and a position 8 km off all ran as
healthy nodes. A host 600 s slow also moved the correct times of its sensor by 600 s.

## Whose clock stamped a sample

| Option | Outcome |
|---|---|
| Declare it by the kind of sensor | Wrong for the two most likely set-ups: a script that prints `time.time()`, and a node that runs on the Shake itself. Both were corrected before. |
| Decide for each block from its age | After a pause, old blocks look like those of another clock. |
| Keep the sample clock's offset from the monotonic clock, from the promptest block of the last 5 to 10 s | Chosen. A step of the host's clock moves either both clocks or one, so the answer is right at the next block. |

One case stays ambiguous: a remote sensor whose transport delay equals the host's slowness within 0.25 s.

## What a failed check does

The first plan withheld a faulty sensor's picks. But a congested broker makes every sensor late at once, and a wrong
template mis-scales them all; neither may cost an alert. So a fault only removes the node's silence from the evidence.
Even that was too much. With every node marked offline, the detector missed 12 of 12 quakes that it otherwise caught,
because it drops picks when most come from offline sites. A node therefore counts while its pick is fresh. Only a
gain that gravity proves over 3 times too high stops the picker, since that error sounds false alarms.

## Gravity and noise

- 64 samples of every 5 s are measured. The lower quartile of 5 minutes flagged a strong quake's coda as noise. The
  5% quantile of 10 minutes does not.
- Gravity 100 times too low looked like a sensor that removes gravity. The Pleasant Hill instruments have offsets of
  0.03 to 0.3 m/s² and noise down to 0.00001, so neither size alone separates the two. Mis-scaled gravity is vertical
  and 0.01 or 0.001 g. None of the 11 instruments is flagged.
- Without gravity, the noise of 118 OpenEEW records never fell under 0.00042 m/s², and an MPU-6050 a hundred times
  too low has 0.0002. The limit is 0.00025. A force-balance instrument on standard input cannot be told from that
  fault, hence `is_professional`.
- The old stall test passed any block of one sample, so a script that printed a constant counted as working.

## Clones

A boot ID in the health report would need history in the catalog, and a replayed upload could fake it. The upload
cursor already counts uploads. A node whose previous request was answered, and that finds the cursor ahead, has proof
of another process. That needed one bit in the receipt: when two clones alternate, a refusal otherwise looks like a
success. A copy that runs while the original is off shows only in its arrival times.

## Positions

The center is the member nearest to the median, and the radius four median distances, so a third of the rows can be
wrong. Existing members outvote a new file, all of whose signs may be missing. A fixed 50 km is not enough near the
equator, where a dropped sign moves Quito by 45 km, so mirrored positions are tested too.

## miniSEED

ObsPy joins records whose rates and times nearly agree. Decoding each record alone fixed the 0.28 s, but a 3 h case
took 12.7 s. Joining records only while they stay within 0.5 ms of the run's first gives the same times in 3.1 s.

## Residuals

An insensitive sensor picks late or on S in every quake, which a plain mean residual would call a wrong position. So
two likelihoods are compared. A healthy station has a site delay within 0.6 s, and picks P in 85% or 15% of quakes. A
faulty one has one of 192 displacements, or a clock error. The shares are assumed, not fitted. The evidence limit
was chosen on seeds 0 to 23, after 5 and 20 quakes:

| Limit | Healthy flagged (1,496) | 8 km flagged (27) |
|---|---|---|
| 4 | 0.74%, 0.33% | 33%, 78% |
| **6** | 0.07%, 0.07% | 30%, 74% |
| 9 | 0%, 0% | 22%, 59% |

In Italy, 9 of 10 false flags were one station whose real picks are about 1 s late.

Since the catalog stores phase hints, a later horizontal pick adds an S residual, which is 1.73 times as sensitive to a position. On 30 new networks
(seeds 10200 to 10229), the stations flagged after 3, 5, 10 and 20 quakes:

| | Healthy (2,091) | 4 km (41) | 8 km (36) | 15 km (30) |
|---|---|---|---|---|
| First picks only | 0, 0, 2, 2 | 0, 3, 9, 15 | 4, 10, 20, 30 | 14, 24, 27, 29 |
| With S picks | 0, 0, 0, 1 | 2, 5, 11, 19 | 12, 16, 21, 32 | 17, 27, 28, 30 |

Trusting a vertical first pick to be P found one more of 17 on the tuning seeds, and flagged 3 of 874 healthy stations, so it was not kept.

Gains were first judged by the amplitudes of picks. Those are a few times the sensor's noise, which differs 20-fold
between models, so the limit had to be 25: it found all gains of 100, but 10% of the gains of 10. True peaks allow a
limit of 6, and find 75% of those, and 82% of the gains of 0.1.

With 38,000 nodes and 20 quakes of 15,000 picks, the arrival check takes 6.4 s of CPU without reading the database. It
runs in the review process, within 5% of a core.

## How many quakes it takes

The table comes from `./run python -m benchmarks station_checks --first-seed 10100`, which gives a fault to 12% of the
stations. Each cell has the share of stations that were flagged after 3, 10 and 20 quakes, and the number of stations in
parentheses. The first column is from 30 generated networks of 15 to 200 nodes (`--first-seed 10200 --seed-count 30`). The other two are from real picks, in 20
samples of the same 60 and 58 stations.

| Fault | Generated | Central Italy, 2016 | Ridgecrest, 2019 |
|---|---|---|---|
| None | 0.05% each (2,091) | 0.1%, 0.5%, 1.6% (1,109) | 0%, 0%, 0% (1,087) |
| 4 km misplaced | 5%, 27%, 46% (41) | 0%, 4%, 11% (27) | 0%, 0%, 0% (15) |
| 8 km misplaced | 33%, 58%, 89% (36) | 7%, 46%, 79% (28) | 0%, 33%, 47% (15) |
| 15 km misplaced | 57%, 93%, 100% (30) | 6%, 56%, 75% (16) | 21%, 75%, 88% (24) |
| Clock 1.5 s slow | 82%, 98%, 98% (50) | 20%, 70%, 80% (20) | 5%, 74%, 84% (19) |
| Gain 100 | 95%, 100%, 100% (42) | | |
| Gain 10 | 90%, 95%, 93% (41) | | |
| Gain 0.1 | 63%, 72%, 72% (43) | | |

Sound stations rarely look like a wrong gain: of 90 real peak accelerations, each from a single quake, one was beyond the
limit of 6.

## When silence is no evidence

A node that is late, miscalibrated or cloned no longer counts for coverage, and the detector does not take its silence as
evidence against a quake. Its picks still count, so that a check that wrongly fails on every node cannot cost an alert. Only
a sensor whose gravity reads over three times too high stops picking.

A working node's silence is no evidence either while its pick could not arrive in time: in its first 3 s, just after a gap,
after 2.4 s without samples, or if its samples are over 1.2 s old on average when they arrive, as is usual with SeedLink.
A node that is only late still counts for a gateway's `can_warn`, and among the sites of which most must shake before picks
within 1 km can alert.

These checks flagged none of 118 real OpenEEW records, with and without quakes. They flagged all of them when the gain was
multiplied by 100, and 117 when it was divided by 100.

## The siren test that timed out

Stopping the test's process for 94% of the time reproduced it in 7 of 24 runs. The first guess was that the test's
samples ended, so that every sensor was stalled before the decision; the log of a failure showed that. With endless
samples it failed more often, in 14 of 20. A trace showed the real cause: the test ran nine nodes on asyncio's own
loop, which reads one datagram per socket and iteration, so acknowledgements queued until every node suspected the
others. On uvloop, which production uses, 0 of 24 failed.
