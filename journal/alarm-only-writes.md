# A page is written to when that can change its alarm

## The problem

In the whole city, each of a quake's 8 to 21 versions went to all 4.2 million streams. The gateways' cores were 0.5% idle, and delivery took p50 0.56 s and p99 1.95 s
([where the time goes](where-the-time-goes.md)). A study of 07bd3b8 (by a model) on one core's share found that the write loop was not the limit: a quake cost about ten writes
a subscriber, a bottleneck of 150 Mbit/s gave a p99 of 8 s, and one garbage collection stalled the core for 0.8 s.

## The design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which streams may wait? | Those that send `alarm_intensity`. | All `compact` ones, as the study had it: programs use that format, and a backup's gateway can have another threshold than the page's. |
| Can a version sound in an area? | Bounds on 16 tiles: the highest of the new zones against the lowest of those sent. It errs only toward writing. | The former 81 points miss residents between them. |
| When do the other versions go out? | In the next heartbeat, which is brought forward for a first version. An alarm postpones the heartbeat. | A slow queue: at 2,000 writes a second it would send notices to a third of the pages just before their alarm (calculated). |
| Small gateways | The delays shrink with the number of streams. | A fixed delay would cost a pilot of 300 pages 10 s, and save nothing. |
| Bytes | An array of 224 to 323 bytes, for 556 to 655. | `compact` needs 1.25 s at 150 Mbit/s for one pass with four zones. Sending an area only its own zones would be wrong once the resident moves. |
| Garbage collection | Collect and freeze after every 500 connections. | Collecting while idle still stalls an alert that arrives meanwhile. |

Two cases needed more than "does the area grow". A page that joined after a version had expired has not sounded, so an expired version covers nothing. And a page that
skips the rise during its alarm takes a version 30 s later for a second quake, so that write also carries the last earlier version. A test compares the sounds of 150 pages with
those that they would make with every version. It found the second fault again when backups first dropped their expired versions unsent; every stream now gets the last one.

A full collection remains, once in a million connections and never within 15 minutes of a warning.

## Against 07bd3b8

The method is in [the docs](details/speed.md#one-cores-share-of-the-city). The commits alternated, three runs each, on a machine with a load of 25 to 60, so a core's speed varied
by half. Each run had two large quakes and a small one. 07bd3b8 ran the same benchmark with its own frames, alarm rule and page.

| p99, s, by quake | 07bd3b8 | Now | Minimum | Goal |
|---|---|---|--:|--:|
| Lossless | 1.55, 0.86, 0.67, 0.90, 1.72, 1.03 | **0.69, 0.58, 0.62, 0.86, 0.61, 0.90** | 0.6 | 0.4 |
| 150 Mbit/s | 2.15, 8.08, over 20, 4.45, 7.13, 14.9 | 0.75, 0.67, 0.95, 0.69, 0.97, 0.90 | 1.0 | 0.8 |
| Pages without an alarm 20 s after the last version, there | 0, 0, 640, 38, 0, 4 | 0 | | |
| That, with a domain silent | Not run | 0.97, **1.08**, 0.93 | 1.0 | 0.7 |
| That, with a domain killed | 2.39, 1.83, 3.20 | **1.27, 1.76, 1.05** | 1.0 | 0.7 |
| Writes a page: large; small | 7.6-11.0; 3.1-9.2 | 1.7-2.1; 0-0.5 | 3.5; 1.2 | 2.5; 1 |
| Versions received a page: large; small | 7.6-9.7; 3.2-8.3 | 3.4-3.7; 1.0-2.0 | | |
| CPU seconds of a large quake | 5.0-8.6 | 1.4-2.7 | | |
| Idle, cores | 0.08-0.10 | 0.15-0.20 | | |

Writes and CPU time exclude an idle gateway's heartbeats, which now come every 10 s instead of 15. **The minimums for the lossless path and for a failed domain are missed.**

A fourth run, after a repair of the pacer's estimate, gave 0.58 and 0.56 s lossless, **1.09** and 0.77 s behind the bottleneck, **1.10** s with a silent domain and **1.24** s with a killed one. So the
bottleneck's minimum does not always hold either. In that run, nats-server was still writing when its measurement ended, after 17.5 and 13.8 CPU seconds, so the run exited 1 and
those are lower limits. The gateways took 0.7 and 1.0, or 4.0 and 3.5 with their heartbeats: at most a quarter.

An eighth of the city on real machines, whose tunnels and hypervisor left the gateways 40% of each core, alarmed 15,000 pages a second for each core. The first 1% of a version's
alarms arrived within 0.3 s, so the delay was the pass itself.

On the lossless path, the p99 is the time of one write to each page: 0.51 to 0.76 s at the rates that the probes measured. The goal needs 82,000 writes a second. In a profile of
the busy core, the kernel had 56%, Python 21%, and OpenSSL 19%. A third of the kernel's part is the interrupts that hand packets to the router's cores, which a real card would not need.

In the three seconds after a kill, the dying process took a quarter of the core for 1 s to close its sockets, and the pages' three cores had no idle time for 1.75 s. Neither happens
when a real site fails. How much of the miss they explain has not been separated.

## Against 07bd3b8, with the congestion window and partners

Three alternating runs again, each with two large quakes and a small one, at a load of 25 to 65. The first two ran 608a17e, and the third, half an hour after its counterpart, 42b5000 with the pacer's [rejected floor](gateway-pacing.md).

| p99, s, by quake | 07bd3b8 | Now | Minimum | Goal |
|---|---|---|--:|--:|
| Lossless | 1.15, 0.70, 0.63, 1.04, 1.55, 0.65 | **0.64, 0.91, 0.61,** 0.56, **0.79, 0.92** | 0.6 | 0.4 |
| 150 Mbit/s | 14.1, 14.4, 1.01, 1.20, 7.37, 1.93 | 0.58, 0.54, 0.81, 0.53, 0.97, 0.67 | 1.0 | 0.8 |
| Pages without an alarm, there | 69, 8, 0, 0, 0, 0 | 0 | | |
| That, with a domain silent | Not run | 0.62, 0.94, 0.97 | 1.0 | 0.7 |
| That, with a domain killed | 4.87, 1.87, 3.29 | 0.57, **1.38**, 0.66 | 1.0 | 0.7 |
| Writes a page: large; small | 7.2-10.6; 2.7-8.8 | 1.8-2.4; 0.0-0.2 | 3.5; 1.2 | 2.5; 1 |
| CPU seconds of a large quake; nats-server's in the same run | 3.5-9.5 | 1.1-4.0; 10.6-21.0 | Half | A third |
| Idle, cores | 0.08-0.12 | 0.10-0.14 | | |

**The lossless minimum is missed in five of six quakes, and the killed domain's in one of three.** The lossless path is no faster than the bottleneck, since the core limits both, and its speed varied by half.
One pair has 38% of nats-server's CPU time, and the other five under 17%. A run of an earlier commit, before the delayed reconnection, gave 0.99 and 0.59 s lossless, 0.96 and 0.63 behind the bottleneck, 1.00 silent and 1.33 killed.
A fourth run, of 2f114d9f with the final floor, gave 0.60 and **0.93** s lossless, 0.66 and 0.55 behind the bottleneck, **1.18** silent and 0.77 killed. So the silent domain's minimum does not always hold either.

## With the cheaper encryption loop, and pages that close at once

Three alternating runs on an EPYC machine at a load of 30 to 80, with two cores for the pages and quakes of M6.5 and M7. The earlier code had 10 s between quakes instead of 30, to fit the time. No alarm was missed.

| p99, s, by quake | Before 18acabb7 | f3689821 | Minimum |
|---|---|---|--:|
| Lossless | 0.71, 0.72, 0.49, 0.60, 1.11, 0.83 | **0.73, 0.68,** 0.47, **0.71, 0.63, 0.67** | 0.6 |
| 150 Mbit/s | 0.72, 0.70, 0.64, 0.61, 0.75, 1.01 | 0.70, 0.69, 0.68, 0.69, 0.63, 0.66 | 1.0 |
| That, with a domain silent | 0.62, 0.72, 0.99 | 0.71, 0.73, 0.80 | 1.0 |
| That, with a domain killed | 0.98, 1.02, 0.99 | **1.26, 1.19,** 0.96 | 1.0 |

The median of the twelve quakes without a fault had p50 0.355 s against 0.39, and p99 0.68 against 0.715. That fits the [9% cheaper write](gateway-fanout.md#what-surrounds-the-write), but **is within the noise**.
**The lossless minimum is still missed in five of six quakes, and the killed domain's in two of three.** That row got worse, probably because simulated pages no longer postpone their closes, which load both sides' cores during the pass.
An M3 cost 0.1 and 0.3 writes a page, now that backups get its notice. nats-server was not run.

## Each change by itself

Each row removes one change from the whole. One run of two quakes each, behind the bottleneck, against the 0.67 to 0.97 s above.

| Without | p99, s | Other effect |
|---|---|---|
| Deferred versions | 1.04, 0.97 | 6.6 and 4.4 writes for 2.1 and 2.2; 6.1 and 3.6 CPU seconds for 1.5 and 1.9 |
| The packed format | 2.28, 2.28 | 2.2 retransmissions a page in the first. The core was contended, and the probe had found no limit, so this overstates the gain. |
| Pacing | [Its own entry](gateway-pacing.md) | |
| Promoted backups, with a domain silent (one quake) | 1.50, against 0.93 to 1.10 | |
| Frozen streams | Not run | A full pass over 16,400 streams takes 142 to 162 ms instead of 0.4 to 1.1 ms. |
| Returning to the event loop after 64 writes, not 256 | 0.77, 0.81 and 0.68, 0.69, lossless, for the quakes that now take 0.67 to 0.90 and 0.62 | Within the noise |

**No gain:** calling OpenSSL's write and read through `map` over a batch took 7.3 µs a stream against 6.8, and 6.6 with the private `_sslobj`.
