# Many quakes at city scale

## Problem

A p99 needs 100 quakes. At `baseline`, 15 quakes took 10 minutes on 448 cores, the records nearly filled what one transfer
could collect, and one lost machine made a run uncheckable. Nothing showed which stage was slower than it had to be.

## Quakes per core-hour

Single runs on 8-core virtual machines, with 81 nodes of each city per core. A city had 3,900 nodes on 6 machines unless
stated. The layout was `citywide`, because the share of nodes that pick in each second is then that of the full city.
Latencies are from the first P to a subscriber, with site delays.

| Cities on the same cores | Interval in each | Mean CPU | Latency, s | Ratio to the floor, p50 | Outcome |
|---|--:|--:|---|--:|---|
| 3 of 8,450 nodes, before `909402c` | 33 s | 96% | p50 2.8, worst 16.8 of 4 | | Collapse: 718 associator starts |
| 2 | 30 s | 86% | p50 1.38, worst 1.47 of 5 | 1.87 | Ordinary nodes starved for up to 97 s; nodes unwarned |
| 2, ordinary nodes at nice 5 | 30 s | 75% | p50 0.79, worst 0.96 of 5 | 1.35 | No starvation, but one alert of the other city took 1.83 s |
| 1 | 18 s | 37% | p50 1.03, worst 1.59 of 9 | 1.55 | All checks pass; the first quake took 0.68 s |
| 2 | 40 s | 61% | p50 0.68, worst 0.69 of 4 | 1.12 | All checks pass. Chosen. |

The first guess was that the picker's re-arming limits the interval. Picks end 12 s after the first P, but the detector
treats a site as being in a strong coda for 26 s after its S-wave. At 18 s, association alone took 0.28 s, against 0.05 s at
40 s. One city therefore cannot use its cores, and a second one fills the gaps.

The second guess, from the CPU time of one process, was that three cities would fit. It ignored that the mesh sends more
when it is slow. Counting pings by call stack showed that polls marked as degraded made aggregators probe all their
members for 40 s after each quake, while 123 nodes started as associators. `909402c` keeps a node that returns from a
dropout from starting roles.

At a tenth of their size and the same nodes per core, `city-storm` alerted in 0.53 s and `city-reconnect` in 0.36 and 0.37 s.

## Cost of the simulation itself

| Change | Gain by itself |
|---|---|
| Synthesize and scout 2-3 s at a time, and split only where the picker has output | 443-822 µs per second of signal before, 186-303 after (three alternating runs); the same picks at the same times |
| Skip the CPU clock of a node that is not throttled | 18% of the profile samples of a 45-node process: the call visits all 50 threads |
| Keep aggregators and failover candidates out of the ordinary nodes' processes | Not measured alone. A replacement associator had shared a thread and the idle priority with 44 other nodes. |
| No nodes on the catalog's host | Not measured alone. With nodes on that 4-core host, a run sent 640 datagrams per node and quake, and the next one without them 390. |

The remaining time is mostly the product's: the picker, the mesh and the socket calls.

## Records

Measured on the 824,316 catalogued picks of a `baseline` run.

| Option | Result |
|---|---|
| Columns of differences by node, in byte planes, with LZMA | Kept: 8.4 bytes per saved pick and 8.1 per catalogued one |
| Omit a node's deliveries that only raise the version | Kept: about one delivery per node and quake instead of 5 to 19. A test checks that those which can break a promise remain. |
| Judge each host's records on that host, or compare digests | Not built: the checker would be split, and a mismatch could not be examined afterwards |

Checking those 15 quakes took 67 s on shared cores, 29% of it listing the reachable nodes again for each early pick.

## Mistakes in the measurements

- The first trace attributed the previous quake's updates and coda picks to the new one, and gave negative stages. It now
  selects messages by the arrival times of their picks.
- Votes appeared to precede their request. The machines' clocks had drifted from -20 to +55 ms in 27 minutes. Every figure
  above contains such an error, and so may those of `baseline`. Hosts must be synchronized during the run.
- Two runs with one start time shared their data directories. The name now includes the seed.

## Growth

The first virtual run at 38,000 nodes found an idle committee member at 415 datagrams/s, against 42 at 3,800. Every few
seconds, all five probed over a hundred candidates although none had failed. After the fix the figure was 104 (another
seed), and 239 at 380,000 nodes.

One process would have needed over 100 minutes for 380,000 nodes, so the benchmark divides the cells among processes that
exchange datagrams every 5 ms of virtual time.

| Datagrams a second, one run of seed 1 each; earlier manual → a49032f | 3,800 nodes | 38,000 | 380,000 |
|---|--:|--:|--:|
| Committee member, idle | 74 → 45 | 82 → 113 | 179 → 167 |
| Busiest node, idle | 134 → 86 | 151 → 376 | 356 → 403 |
| Busiest second of any node | 1,450 → 1,580 | 1,845 → 1,445 | 5,775 → 1,660 |

The peak at 380,000 nodes fell from 3.1 to 1.15 times that at 38,000. The idle load at 38,000 rose: the median associator went from 80 to 113
datagrams a second, and the busiest ordinary node has 139 against a median of 0.4. The cause was not investigated.

## The full run

Two cities of 38,000 nodes on 62 machines, 50 quakes each. The rehearsal at a tenth of the size and a few quakes had used 61% of
the cores; this used 91% from the start, and should have been cut to one city at once.

| Quake | 1 | 5 | 10 | 20 | 30 | 40 | 50 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Reachable nodes without the alert (seed 9102) | 0 | 120 | 374 | 1,338 | 10,216 | 28,459 | 31,138 |
| First P to subscriber, s | 0.63 | 0.63 | 0.74 | 0.97 | 0.93 | 1.22 | 3.13 |

For each node and quake, it sent 137 announcements and 40 inventories; the 3,800-node run sent 31 and 3. The guess is a feedback
loop: a starved node misses events, each aggregator then resends all that it lacks (up to 24, with retransmissions), and verifying
those starves it further. Repair now sends one certificate older than 120 s for each exchange. In virtual time, that cut the first
burst to a node that had missed 12 events from 36 announcements to under 12. It has **not** been tested at this size.

There were also 1,900 associator starts for each quake, for 120 seats, so failover under saturation is a second suspect. The
committee's CPU time for a quake grows about threefold as its table fills to 24 events (30 virtual nodes), partly in `plan_merges`.
The 8.3 s of quake 18 (an M4.3 near the city's edge, 40 s after an M4.8) came before the collapse.

That quake and the 7.1 s one were first blamed on the coda. The records show otherwise: proposals left after 0.8 s, and the committee
then stalled for 6 s (`committee.md`).

## After the repairs

Updates now cost one copy, nodes request their own repairs, and a bus no longer causes polls (`failover.md`).

| Run | Nodes per core | Result |
|---|--:|---|
| 1,800 citywide, 30 quakes 20 s apart, at `ef4ecee` | 180 | Every check passed; no trend in latency or unwarned nodes, although the cores were saturated for 82 s |
| 1,800 in a district, 4 quakes 20 s apart, at `8bcb8c4` | 450 | Saturated throughout: alerts after 2.7 to 11.6 s and 4 missed deliveries, but only 1.5 times the datagrams of a healthy run |
| 38,000, 6 quakes 25 s apart, at `a52e0dd` | 158 | Every check passed. The failed run, at 158 too, had left 120 nodes unwarned by its fifth quake. |

For each node and quake, the last run sent 175 datagrams, 17 of them announcements; the failed one sent 565 and 137. It still started
about 470 associators for each quake, probably at the peaks when ordinary nodes wait for a core. Six quakes cannot show that nothing builds up
over a hundred. That run needs about 180 core-hours, which were not available.

## The backlog's 101 s

The forwarder's backoff was suspected, but it is at most 8 s after an outage of two minutes. Wi-Fi dropouts last 20 s on average, exponentially
distributed, and 90 to 150 of the 8,000 returning nodes are in one or enter one before their upload. The expected longest of that many is 100 to 110 s.
That is a calculation, not a trace of the run. The backoff was left alone.

## Dense networks without site delays

In virtual time with a core for each node ([the cost model](weak-boards.md), slowed 1.5 times), eight first quakes among 1,000 nodes took 0.31 s
on average. Removing the summary pacing changed nothing. Halving the aggregators' interval or shortening the detector's gained at most 0.007 s. The excess on real
processes is therefore not the pacing.

With 1,000 processes on 8 cores, which a quake saturates, batching by content gave 0.63 s against 0.61 (medians of three quakes). In the first 0.4 s,
the ordinary nodes spent 23% of their CPU time in the picker, 23% on signing and sending picks and 14% outside the main thread, where they save. No
single function stood out.

## The whole system together

38,000 nodes, 2.1 million TLS subscribers with backup streams, 64 gateway cores and twelve large quakes ran on `a49032f`, with a change of the test clients' key share. docs/performance.md has the result.

- Two rehearsals failed on the clients. Python 3.11.2 refuses `set_ecdh_curve("X25519")`. Without the call, this OpenSSL's default group cost 4 ms on each side instead of 0.7, and
  136,000 streams a host would have needed 500 s. With `prime256v1`, a host opened 650 a second, and some backup streams were still opening at the first quake.
- With 99 nodes a core, no reachable node went unwarned and no pick was late for the catalog. That supports starvation as the cause of the earlier losses, but twelve quakes are not a hundred.
- The scenario kills adjacent chained gateways, so three groups lost both of their streams. They account for the listed violations of `no_missed_quake` that were read (10 of 16).
- The quakes of `simulate` needed 2.0 to 2.2 s for the version that sounds, against 0.97 s in replay at up to 1,500 nodes. In one, the estimate was M4.7 after 1.3 s and M5.3 after 2.2 s, with
  0.4 to 0.6 s between versions. The batching after a warning and the committee's joint estimate are the suspects; neither was tested.
- Delivery took 0.6 to 1.1 s at the median of each quake, with a p99 of 2.3 to 16 s, on saturated hosts.

`examples/dense-faults.toml` on 12,000 real nodes shows what the virtual runs did not: after an emergency certificate, the last nodes are warned after 5 to 7.5 s. Not traced.

## The late version that sounds

In a dense district, a sample that is even in the order of arrival has up to 96% bare triggers, so the magnitude ignores the few long records. `aab63af` estimates it from the
96 earliest sites instead, less a bias of 0.3, and lets the committee publish the widest district's warning. Both designs ran once, at the same time, with 6,000 nodes at city density
on 12 machines each, 20,000 subscribers, seven quakes of M6 to M7 and four of M3.3 (seed 9411). Every check passed in both.

| | Even sample (kept) | Leading records |
|---|--:|--:|
| First P to the version that sounds, p50/p90/p99, s | 1.43/1.83/4.56 | 1.27/2.24/4.30 |
| First P to the alarm, s | 1.67/3.54/4.91 | 1.44/2.97/4.49 |
| Alarmed after the S wave, of 176,966 | 27,090 | 28,015 |
| Needless alarms | 14,395 | 13,022 |

The gain is mixed, the first run had 3 s of saturation, and the bias was not fitted, so the next commit removes it. The cause still deserves a repair without that constant.

An uncommitted replay that imitates the mesh, with 68 training cases extrapolated to the city, alarmed 12.4% of residents needlessly for generated quakes of M2.5 to M3.5, and 2.3%
for finite ruptures. With leading records it was 8.0% and 2.3%. Simulated residents now take their time at the socket read, so later delivery times exclude their decryption.
