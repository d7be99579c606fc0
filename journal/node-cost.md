# A node's CPU time in a quake

## Problem

With 3,000 nodes and 100,000 subscribers on 32 cores, every run of three large quakes had late warnings, and the median pick left 1 to 2 s after its
samples. It was not known how much of that was the product and how much the stand-in.

## Method

The *scaled run* has the same load per core: 470 nodes on 219 km², 15,600 TLS subscribers, 50 nodes to a process, on 5 cores. It is harsher than the
full run, because the P wave crosses the small city in under 2 s, and eight upper role holders share five cores. Each process sampled its own stack every 4 ms
of CPU time, and `perf` gave the shares of the kernel and the libraries.

The host's speed varied twofold within minutes, so runs in sequence could not resolve 10%. A calibration loop did not help, since each core varied by itself.
What worked was to run the versions **at the same time** on the same cores, or to alternate them in one process. Five whole simulations at once failed too: their
15 associators saturated the cores.

## Where the time went

The first 4 s of an M6.5 at `35d4933`, of 20 core-seconds:

| Processes | Core-seconds | ms for each member | Idle, ms/s |
|---|--:|--:|--:|
| Ordinary nodes (415) | 5.1 | 12, of about 20 that they needed | 1.4 |
| Chained gateways and subscribers | 4.6 | | |
| Aggregators (47) | 3.7 | 80 | 4.8 |
| Associators (3) | 2.1 | 695 | 64 |
| Committee (5) | 1.1 | 216 | 28 |
| Catalog, mesh gateways, supervisor | 0.7 | | |

| An ordinary node's main thread | Share |
|---|--:|
| Receiving: the alert's versions, and acknowledgements | 27% |
| The picker, with the artifact filter and the levels | 20% |
| **The stand-in's synthesis, and its second picker** | 17% |
| The stand-in's links, tracer, clocks and alarm record | 14% |
| Signing and sending picks and updates | 4% |
| Waveform buffer, save schedule, sensor monitor | 4% |
| Mesh timers, the endpoint and the rest | 14% |

The suspects that proved small: worker threads with SQLite and `fsync` took 0.4 to 1.6 ms, the kernel 1.2 ms, garbage collection 0.4 ms, and Ed25519 0.3 ms.
There were 12 to 37 page faults for each node. Python bytecode on cold caches is three quarters of the time, and no function has over 9%.
The 50 nodes of a process share the caches of verified signatures, so a real node pays 0.17 ms more for each version, by calculation.

## Changes to the product

The picker alone, with the versions alternating in one process, on 80 records of an M6.5. The figures are µs for each second of samples: quiet / first 4 s / coda.

| | Blocks of 2 samples | Blocks of 25 |
|---|---|---|
| 07bd3b8 | 219 / 537 / 800 | 67 / 338 / 562 |
| `35d4933` | 237 / 732 / 934 | 69 / 515 / 671 |
| Now | 141 / 435 / 542 | 56 / 318 / 421 |

All 5,637 outputs of 240 streams are identical to the bit, at five sample rates, with glitches, gaps, tones and sirens. The gain came from doing nothing at the end of
a block without a deadline, from not measuring a level that is at its maximum, and from fewer NumPy calls in the whitening fit.

Real `quakemesh node` processes that read 50 blocks a second from standard input, three of each version at the same time, with the mesh's timers off. In ms/s:

| Each row includes the earlier ones | Quiet | First 4 s | Coda |
|---|--:|--:|--:|
| `35d4933` | 19.5 | 20.4 | 16.5 |
| The picker, a waveform buffer that converts 10 s at a time, and one reading of the clock | 16.8 | 16.8 | 14.0 |
| Only the picker sees a block at once; the monitor and the buffer take 0.25 s together | 14.9 | 15.2 | 12.6 |
| One loop in the line decoder | 13.5 | 13.8 | 11.0 |
| The reader's callback reads the pipe itself | 12.6 | 13.3 | 10.3 |
| Limit: a bare event loop that only reads the pipe | 2.8 | 2.5 | 2.1 |

With a sensor `command`, one timer for all reads instead of a timeout for each saved another 18%. That input went from 22.5 / 25.6 / 24.2 to 12.6 / 15.1 / 13.5 ms/s in all.
Making `is_armed` an attribute and dropping a wrapper gained 2 to 5%, and was not kept.

The picker takes 3 µs for a quiet block in a tight loop, yet a node takes 250 to 400 µs for one after a wake-up. The time therefore follows the amount of code that runs, and not the number of samples.

These changes were not timed by themselves, because they move work rather than remove it:

- A full garbage collection took 20 ms, which is 0.2 s on a small board, and could fall into a warning. The imported modules are now frozen.
- The log lines of a warning's updates, the periodic activity record, and the end and upload of an earlier recording wait for the warning's first 4 s.
  A kill in that time loses those log lines. The pick's commit and the saves of strong shaking do not wait.

## Changes to the stand-in

| Change | Gain |
|---|---|
| On one host, synthesize the whole scenario before its start, instead of 30 s at a time | The 17% above. Idle, 1.65 to 1.02 ms/s; in 14 s of a quake, 45 to 39 ms (one simultaneous run). |
| Plain clocks unless a board is slow | Under 2%, by the profile |
| A shared process gets the sum of its members' scheduling weights | The next table |

The priorities had been chosen with one node in each process. A process of 50 nodes got the weight of one, so packing cut the nodes' share fifty-fold. In the first 2 s, the
other roles alone could fill the cores, and no saving in an ordinary node could help. First P to the alarm in scaled runs of four seeds, alternating, in seconds:

| Ordinary nodes, aggregators | p50 | p99 | Pick after its samples, p90 | Nodes warned over 2 s late |
|---|---|---|---|---|
| Idle policy, nice 19 | 1.94, 2.09, 2.12, 1.72 | 2.89, 2.48, 2.67, 2.18 | 1.25, 1.09, 1.46, 0.66 | 0, 1, 5, 0 |
| **Both nice 9, about the sum of the weights** | 1.83, 1.66, 1.87, 1.35 | 2.25, 2.10, 2.58, 1.50 | 0.69, 0.34, 1.05, 0.11 | None |
| Nice 9, nice 4 | 2.03, 1.68, 1.60, 2.01 | 2.89, 2.03, 1.83, 2.31 | 1.78, 0.30, 0.44, 0.51 | 56, 0, 0, 0 |

Earlier commits lack this change, so a comparison with them on packed processes overstates the product's gain.

## The result, and the limit

The scaled run of all three large quakes, seed 41001, alternating. The later commit also has the gateways' and the mesh's savings, and both changes to the stand-in.

| | `35d4933` | `feaf2d0` |
|---|---|---|
| First P to the alarm, p50 and p99, s | 1.82, 3.27; 1.89, 3.54 | 1.94, 2.89; 1.70, 3.30 |
| Alarmed after the S wave | 1,880; 7,060 | 732; 421 |
| Pick after its samples, p50, s | 1.49; 1.56 | 0.07; 0.13 |
| Nodes warned over 2 s late | 219; 303 | None; every check passed |
| An ordinary node's CPU time in a quake's first 14 s, ms | 61.0; 57.9 | 48.3; 48.2 |

There, the median alarm did not move. In the full run on 32 idle cores, it did. The commits alternated, and the later one has all changes to the product and to the stand-in:

| | 07bd3b8 | `bc4d828` |
|---|---|---|
| Runs that passed every check | 0 of 3 | 3 of 3 |
| First P to the alarm, p50 (target: 1.3), s | 2.34, 2.16, 2.45 | 1.64, 1.94, 1.52 |
| p99, s | 4.32, 4.12, 4.39 | 2.46, 3.19, 2.38 |
| Alarmed after the S wave | 16,096; 4,913; 10,454 | 64; 674; 66 |
| From a wave to its pick, p50, s | 2.09, 2.05, 1.89 | 0.32, 0.47, 0.30 |

The second run of `bc4d828` had the most contended host. These runs do not separate the product's gain from the stand-in's.

### Against 47aefc2, with the same stand-in

47aefc2 is the last commit before the alarms became later. The changes to `src` of `33613a7`, `3d3ce8b` and `feaf2d0` were applied to it, so both sides have all three speed-ups of the stand-in.
Removing them from both sides would time the stand-in's synthesis and its scheduling weights, which no real node has. The run and the seed are those above, alternating, with 277,320 strongly shaken receivers.

| | 47aefc2 with the speed-ups | `b04c730` |
|---|---|---|
| Alarmed after the S wave | 625; 1,220; 826 | **84; 57; 61** |
| Of those, in the finite rupture | 550; 1,126; 772 | 16; 13; 18 |
| First P to the alarm, p50, s | 1.90, 1.96, 2.11 | **1.66, 1.70, 1.69** |
| p99, s | 2.79, 2.66, 2.68 | **2.25, 2.44, 2.35** |
| First P to the last reachable node's first alert, worst quake, s | 3.93, 2.59, 2.38 | 1.73, 1.85, 1.79 |
| First P to the first alert, median quake, s | 0.47, 0.50, 0.51 | **0.51, 0.63, 0.61** |
| From a wave to its pick, p50, s | 0.43, 0.38, 0.36 | 0.34, 0.31, 0.32 |
| Datagrams, millions | 1.36, 1.32, 1.29 | **1.61, 1.58, 1.60** |
| CPU time of the run and its check, s | 3,121; 2,690; 2,748 | **3,278; 3,253; 3,254** |
| Runs that passed every check | 3 | **2** |

So the product alarms 0.3 s sooner than 47aefc2, and a thirteenth as many receivers after their S wave. It sends a fifth more datagrams, and the first alert of the M6 came 0.04 to 0.13 s later.
The first run of 47aefc2 had the most contended host. Its checker has neither `strong_shaking` nor the deadlines for late warnings.

The failed run had one `late_warning`. Every node that stayed reachable was warned within 1.8 s, so it concerned a subscriber, a gateway or a node that was offline. The run's files were not kept, and it was not traced.
An attempt to reproduce it in virtual time failed: 45 runs of an M6.5 under 1,000 nodes, with 3 or 10 times the usual dropouts and half of them at 94 nodes a core, had no late warning. They have no subscribers.
One of the starved runs with the most dropouts had a late alert instead, of 3.0 s, which that seed no longer had at `ac8a36e`. It was not traced.

### What remains

**An ordinary node's cost was not halved.** In simultaneous runs of 130 nodes, its time in a quake's first 14 s fell from 59.2 to 48.9 ms through the synthesis, the picker, the block path and the clocks.
In another, the picker alone took it from 59.8 to 56.0, and the block path with the clocks to 53.3.

| The first 4 s, with warm caches | ms |
|---|--:|
| 400 samples through the STA/LTA, and one confirmed pick | 0.5 |
| One signature, five verified picks and three votes on each of three versions | 0.9 |
| 30 datagrams at 15 µs for the system call, the tag and the decoding | 0.5 |
| One synced commit | 0.4 |
| **Limit** | **2.3** |
| Measured in the stand-in, on cold caches | 13 to 15 |

The rest is spread thinly over the mesh, the picker and the runtime. It would take fewer inputs, or compiled code, to remove much of it.

A second profile, of 250 ordinary nodes in two quakes, counted the inputs of the first 4 s. No function has over 7% of the time, and each input costs about four times as much as with warm caches.

| Input | Count | µs each | ms |
|---|--:|--:|--:|
| Datagrams received, 5.8 of them announcements | 13.8 | 280 | 3.9 |
| Blocks through the picker and the monitor | 10.2 | 345 | 3.5 |
| Wake-ups for the mesh's timers | 11.2 | 161 | 1.8 |
| Amplitude updates | 7.5 | 212 | 1.6 |
| Picks, signed and sent | 1.1 | 441 | 0.5 |
| The threads that write the pick log and the recording | | | 1.4 |

| Tried or considered | Why not |
|---|---|
| Run the timers that a batch of datagrams has made due at once, and move the wake-up when its deadline is cancelled | In seven simultaneous pairs of runs, a node took 2% more time, which is within the noise. The mesh sent 6% more datagrams, and more in six pairs. Probably the millisecond of delay combines messages. |
| Evaluate the alarm area at one position without NumPy | With cold caches and three zones, 45 µs instead of 138. That is 0.3 ms of a quake, for a second implementation of the formula. |
| Keep each node's sample of the network's positions between versions | 0.1 ms by the profile, for up to 40 KB in each of 38,000 simulated nodes. |
| Give nodes their precomputed picks | The stand-in would omit the product's picker. |
| Fit the whitening filter less often | It changes the picks of aftershocks. |
| Keep the file of fresh picks open | It saves two system calls, and the simulated disk's faults would miss it. |

## The virtual simulator's costs

The model omitted the picker, the pick log and the alarm policy. Measured with warm caches, those are 680 µs for a second of shaking, 660 µs for a pick and 53 µs for a version.
An evaluation of the detector had grown from 1,380 to 1,830 µs. The other costs were measured 0 to 70% below their constants, and were left, since caches are cold in a real run.

## Checking a whole city

The true shaking and the peaks of five quakes at 38,000 nodes took 118 s, and now 19 s on four cores, with identical values. Stopping at the last level and skipping weak parts gained a
factor of 1.75, and the cores the rest. A profile of `quakemesh check` showed two larger items: a pass over all picks at the end of every Wi-Fi dropout (39%), and the
13 million rows of `alarms.csv` (25%). The whole check now takes 130 s on five cores, and writes identical files.

## Repeated work in the mesh

A sampling profile of 500 nodes in virtual time (dense seed 800) had no function with over 4% of the mesh's own time. These three changes save about 2% of it together, which is within the
noise of a whole run. Each row times its caller, in ms for all nodes, for seeds 800 to 802 with both versions at the same time. All datagrams and deadlines that the datagram and timer inputs produced were identical.

| Change | Caller | Before | After |
|---|---|---|---|
| The clock's vote skips the signers' time while there is none, and compares without property calls | `Clock.add_sample` | 385, 538, 440 | 299, 381, 321 |
| Expiry decodes only a record's time | `CellView._remove_expired` | 101, 136, 100 | 55, 68, 50 |
| A cache of the scalar distances between two solutions | `Associator._update_track` | 127, 188, 157 | 62, 82, 72 |

Testing an area's zones in turn, on the positions that are still unalarmed, took `find_urgent_level` from 318 to 264 ms (one run), and was not kept. Searching a `RecordTable` in place
was not built: a call has 16 items for a table of 32, so it would hardly beat the dictionary.
