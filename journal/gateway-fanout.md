# Fan-out: how to write one alert to many sockets

## Problem

99% of 2.1 million subscribers within 1 s on 64 cores needs 33,000 deliveries a second per core. The aim was also twice
the rate of the better of Mosquitto and nats-server. All figures are for one server core, 18,000 loopback connections
and a busy 32-core EPYC virtual machine. The comparison with the brokers is in `journal/details/speed.md`.

## The floor

A bare Python loop of `socket.send` with 470 bytes, with no event loop, took 238-303 ms a round (14 rounds), or
59,000-76,000 a second. `perf` showed a flat kernel profile led by `__inet_lookup_established`, `__tcp_transmit_skb`
and `tcp_ack`: on loopback the sender also pays for the receiver's side. Congestion control made no difference beyond the
noise (Reno 232-310 ms, CUBIC 242-265 ms, against BBR above).

Twice nats-server is about 66,000 a second, which is the floor itself. **The aim was missed.** Batching system calls with
io_uring was not tried: system call entry is not among the gateway's 49 costliest symbols.

## Options

| Write path | Deliveries/s, three alternating runs (medians of 7) |
|---|---|
| A Python method that checks `is_closing`, then `transport.write` (chosen at first) | 48,500, 53,300, 47,900 |
| The bound `transport.write` | 53,600, 49,300, 46,300 |
| `os.write` on the descriptor, bypassing the transport | 57,100, 56,600, 58,600 |

Wrong guess: that the Python-level wrapper mattered. It is lost in the noise. `os.write` gains 15% by itself, but that
one-line experiment handled no partial write, and seemed able to write to a reused descriptor between the transport's
close and `connection_lost`. That was wrong too: uvloop's source closes the socket only after `connection_lost`.

The second attempt (chosen) keeps only descriptors in a batch, and gives the transport what a socket refuses. In two alternating
runs it made 66,900 and 63,600 a second, against 55,600 and 56,300 before and nats-server's 42,100 and 36,400. The same bypass
under TLS made 40,500, 40,500 and 37,300 against 38,300, 36,900 and 36,900 (9,000 connections). Those 1-10% were not worth a
second copy of the partial-write logic.

An aiohttp handler per stream was measured beforehand at 55,000-68,000 a second and 9.7 KiB a connection, against
73,000-75,000 and 1.3 KiB for a bare protocol (15,000 connections, a quieter machine). So the listener reads the request
line, keeps streams, and gives all else to aiohttp. The price is no keep-alive.

## Scheduling

Restarting from the epicenter on every update would starve distant areas, and a version number per subscriber adds
work to the hot loop. Instead each event has an ordered set of batches that lack its newest version; an update appends
only those not queued. A property test interleaves versions, writes, pauses and resumptions.

That order wrote a silent first version to distant areas and to every backup before the version that alarmed a nearer area. The queue is now
sorted at each version: writes that add an alarm come first, by S arrival. The first attempt called an area urgent until all of it had
sounded, so areas on the edge were rewritten for every version. It now compares the alarmed ones of 81 points in the area.

Time from the first version that alarms a subscriber to its receipt, for three generated M6.5 quakes of 8 to 10 versions. There were 8,200 TLS
subscribers with backups, paced so that one pass takes the full size's 0.66 s. Each cell is p50 / p99 in ms, from alternating runs.

| Seed | 1 | 2 | 3 |
|---|---|---|---|
| cc72024, two runs | 331 / 1,318, 308 / 1,296 | 172 / 652, 157 / 654 | 336 / 677, 268 / 659 |
| By deadline, whole areas | 304 / 930 | 231 / 587 | 283 / 1,021 |
| By deadline, 81 points (chosen) | 302 / 941 | 208 / 461 | 282 / 1,027 |

Wrong guess: that this would shorten every tail. In seed 3 it grew, since distant areas, which have the most time, now wait while nearer ones
are alarmed by later versions. The same queue in virtual time gives p99s within 0.12 s of these, and the following means for nine seeds:

| Order of the writes that add an alarm | Wait, p50 / p99, ms | First version to the alarm, p99, ms |
|---|---|--:|
| cc72024 | 281 / 699 | 1,277 |
| S arrival (chosen) | 252 / 635 | 1,112 |
| Oldest version first | 219 / 608 | 1,111 |
| Largest newly alarmed share of the area first | 209 / 591 | 1,069 |
| No fan-out time at all | 0 | 844 |

Nobody was alarmed after the estimated S arrival under any order. The two other orders gain about 40 ms at most, by delaying people with less
time. What remains is the pass itself, which only more writes per second shorten.

With signed alarm areas, a first stream is written 1.25 times for each large quake, because a wider version rewrites the areas on its edge. Ranking last those in which it alarms under half of the tiles gave
p50 / p99 0.26 / 0.53 s for 0.28 / 0.55 (virtual time, five quakes). That was not worth giving up the order of S arrival.

## TLS

1. `create_server(ssl=...)` failed the slow-reader test: a stalled reader later got 115 of 200 versions, because
   the TCP transport under the TLS one has its own buffer that no public call can limit. Connections in the handshake were
   also invisible to the connection limit. 27.9 KiB a connection; 29,100 deliveries/s (3,000 connections, one alert).
2. `loop.start_tls` after limiting the TCP transport passed that test. But uvloop starts reading after
   `connection_made` even if that paused it, so a quick ClientHello could arrive before the upgrade. Dropped on reading its source.
3. `ssl.MemoryBIO` in a thin transport (chosen): 18.3 KiB and 31,900 deliveries/s (3,000 connections, median of 5).

Handshakes ran at only about 220 a second. The first guess, the event loop, was wrong: one cost 3.5 ms in memory with no
loop at all, and both brokers were nearly as slow. The machine's OpenSSL configuration prefers P-384. The choice of
curves is left to the system.

That blamed the server, but the server takes the client's key share, and only the load generator sent P-384. With the load
generator alone changed to X25519, which the system allows too and browsers send, the server's part of a handshake in memory
fell from 2.1-2.6 ms to 0.32-0.33 ms, and a core accepted about 1,700 streams a second. The gateway itself did not get faster.
Issuing no session tickets, which only the issuing worker could resume, gave 0.22-0.29 ms in memory and no gain that shows over
sockets (1,540-1,730 a second, against one run of 1,790).

A queue that holds handshakes back during an alert was considered and not built. While 9,000 TLS clients connected at once,
the p99 of 9,000 established subscribers went from 0.21-0.25 s to 0.34-0.57 s (9 alerts), and the doubled audience alone explains
0.39-0.49 s. Only the alert that met the first burst of handshakes started late, by 0.3 s.

### The record layer

The aim was twice nats-server's deliveries with TLS. Three servers ran side by side on one core, each with 18,000 subscribers, and took
turns. Each cell has thousands of deliveries per CPU second for the gateway / nats-server / a bare loop of unencrypted writes of the same size, as
medians of five alerts. The rows alternated, on a machine with a load of 30 to 90.

| | Run 1 | Run 2 | Run 3 | Against nats-server | KiB a stream | Accepted per CPU second |
|---|---|---|---|---|--:|---|
| cc72024 | 47 / 45 / 113 | 46 / 40 / 113 | 42 / 38 / 106 | 1.05-1.15 | 18 | 1,050-1,320 |
| OpenSSL's records, written to the descriptor (chosen) | 44 / 38 / 106 | 50 / 49 / 150 | 46 / 45 / 150 | 1.03-1.17 | 18 | 1,100-1,290 |
| Our own records | 55 / 37 / 113 | 72 / 41 / 120 | 51 / 39 / 100 | 1.31-1.76 | 3.5 | 830-920 |

Wrong guess, from a tight loop: that bypassing the transport would bring a write from 22 to 14 µs. It gained nothing, probably because alerts are
seconds apart and each session is cold. Kernel TLS was not available. Instead OpenSSL does the handshake, its key log gives the secret through a
pipe, and the session is freed. That costs a quarter of the accept rate, which matters when a dead gateway's subscribers reconnect. They hold backups meanwhile,
and 4.2 million streams need 14 GiB in place of 72. TLS 1.2 keeps its session.

**The aim was missed again.** One run with 108,000 subscribers gave 48 / 39 / 121.
`perf` gives the kernel 63% of the remaining time, which alone is about half of nats-server's whole time. CUBIC
in place of BBR changed nothing.

Our own record layer was then removed (it is last present in 89c62ed). It missed the aim as well, took secrets from a debugging
interface, and made us the maintainers of a part of TLS, in which a reused nonce would go unnoticed.

### The limit with a TLS library

On an 8-core EPYC machine, a delivery took the gateway 20.0 µs, nats-server 23.9 and the bare loop 10.6 (one run, medians of
5). Twice nats-server therefore leaves 1.3 µs for encryption. Bare loops then took turns on one core, each with 18,000
connections in 60 random areas and `map` as the loop (medians of 7; two values are two runs):

| Write path | µs per delivery | Of which encryption | KiB a stream |
|---|--:|--:|--:|
| No TLS | 13.3, 11.5 | | |
| No TLS, io_uring in batches of 256 | 11.4, 11.4 | | |
| No TLS, Reno in place of BBR | 12.3, 12.5 | | |
| No TLS, 150 bytes in place of 450 | 12.8 | | |
| `ssl.MemoryBIO` (kept) | 19.1 | 6.9 | 16.5 |
| The same, with malloc in huge pages | 18.5 | 6.0 | 16.6 |
| The same, without them, in order of connection | 16.0 | 4.6 | 16.5 |
| OpenSSL writes to the descriptor | 18.5 | | 14.4 |
| The same, with huge pages and the private `_sslobj` | 16.7 | | 14.5 |
| rustls, through rtls | 19.1 | 6.5 | 8.7 |
| The same, with huge pages and its private connection object | 15.2 | 2.9 | 8.7 |

None reaches the aim. What gains more than a tenth needs a private interface, or gives up the order of S arrival. In the real
gateway, huge pages gave 54,500 against 52,900 a second, which is noise. The kernels had no TLS module. The write path is unchanged.

### Side by side in real gateways

In the whole city a write took four times as long as on loopback, so the alternatives were built again, as patches. Each of the four gateways on the benchmark's core ran another one, at the same time, since a
core's speed varies by half from minute to minute. Each cell is the CPU time of encrypting and sending, for about 120,000 writes in four quakes.

| µs a write | Unchanged | Changed | Verdict |
|---|--:|--:|---|
| One pair of `MemoryBIO`s for all sessions | 19.6 | 20.0 | Kept, for the [handshakes](gateway-partners.md#opening-the-streams) |
| That, and Reno in place of BBR | 19.6 | 19.6 | No gain |
| `map` over `os.write`; over `socket.send` | 20.2 | 19.8; 21.1 | No gain |
| malloc in huge pages; Python's objects too | 20.8 | 20.6; 20.0 | No gain |
| One AES-GCM call from the key log's secret | 20.8 | 19.3 | 7% is not worth owning a record layer. Pages verify no signature, so a reused nonce would allow forged alarms. |
| io_uring, through liburing 2026.3.30, with no check of the results | 19.6, 20.2; 14.5 into a TUN device | 15.9, 17.9; 13.0 | 10 to 19%, but the binding calls itself alpha and needs Linux 6.14, and a second write path would have to remain for other hosts. |
| Kernel TLS | | | The kernels are built without it. |

**Wrong guess:** that encryption was the lever. In a bare loop, the AES-GCM call had brought a write from 11.5 to 6.8 µs. But an unencrypted write, which took 4.6 µs there while the next hop's core stayed awake, took 15 when the
packets were spread over two cores that fell idle. Each then needs an interrupt, which is costly in a virtual machine. So three quarters of a write are the kernel's, and the gateway is within 1.4 times of that floor.

Nothing reads after a write, and an acknowledgement wakes no event loop. A chained gateway on a shared core begins to write 22 to 55 ms after a version is signed. Of that, verifying takes 0.4 to 0.9 ms of CPU time and ranking 600 batches 4 to 7 ms,
for each of the four gateways. The ranking's profile is flat, and it was left.

### What surrounds the write

In the whole city, the gateways spent twice as long in user space as in the kernel. A trace of the benchmark's passes gave the writes 67 to 75% of the CPU time, ranking 3 to 6% and the pacer 4 to 6%, which seldom waited.
Encrypting takes 1.6 µs for a warm session and 5.6 µs for a cold one, so most of it is cache misses. Each figure below is the CPU time of a whole pass, side by side in real gateways, for eight quakes of 7,000 writes each.

| µs a write | Unchanged | Changed | Verdict |
|---|--:|--:|---|
| One loop over the sessions, with no transport or bound method between | 25.5 | 23.2 | **Kept.** The earlier trials kept those objects. |
| That, with the private `_sslobj` | 25.5 | 23.1 | No further gain |
| That, and batches of 128 | 25.5 | 22.7 | 2% is not worth doubling the pacer's smallest window. |
| Batches of 256 | 26.0 | 24.0 | Likewise |
| 256 writes for each turn of the event loop | 26.0 | 25.6 | No gain |

Backups are 630 of a gateway's 800 batches in the city. Ranking them after the first streams' alarms shortened the CPU time from a version's arrival to its first write from about 6.0 ms to 4.5, which four gateways on a core pay in turn.
An echo from a partner that is up no longer recomputes the partners' state, and the loop takes a turn after each batch that alarms no first stream. Neither was measured by itself.

The order has little left. In virtual time, with nine quakes in cities of 6,000 nodes and 20 µs a write, the order of S arrival gave p50 / p99 0.315 / 0.660 s. Ranking last the areas with few new alarms and over 1.5 s to spare gave 0.303 / 0.662.
The best order gave 0.291 / 0.658, and alarmed four pages after their S wave. Neither was kept. The median is half of a pass.

### Against cc72024 and nats-server

Alternating runs on an otherwise idle AMD EPYC virtual machine, with the command of journal/details/speed.md: 9,000 TLS subscribers, one server core,
and the median of 5 alerts. cc72024's benchmark measures wall time and one server at a time, so both commits ran a49032f's, with its imports adapted.

| Thousands of deliveries per CPU second; runs 1, 2, 3 | Gateway | nats-server 2.9.10 | Kernel | Gateway / nats-server |
|---|---|---|---|---|
| cc72024 | 56, 53, 45 | 64, 53, 56 | 100, 100, 100 | 0.88, 1.00, 0.80 |
| a49032f | 47, 60, 60 | 50, 60, 56 | 112, 112, 100 | 0.95, 1.00, 1.07 |

Single alerts ranged from 30,000 to 75,000, so no gain over cc72024 is shown, and **twice nats-server is missed**. Earlier runs gave 1.2 times
nats-server with 18,000 subscribers (50,000 against 42,000) and, at cc72024, 1.5 to 1.6 times with 200,000. The clients sent P-384 here, and the
gateways accepted 312-344 (cc72024) and 298-325 streams per CPU second, against nats-server's 418-441.

### Handshakes during an alarm

The worker now accepts one connection at a time, and none while a write that can sound an alarm is queued: a handshake costs
about 0.65 ms, or 30 writes. A test checks the order. Accepting costs the same (1,032 against 1,074 per CPU second, one run).
**The gain in a storm of reconnections has not been timed.**

`plain_tcp.py`, named below, has been removed. In a rehearsal of the whole system, the 12 to 24 versions of a quake kept a gateway core busy for 10 to 25 s, so
updates that sound nothing are now [held back](alarm-only-writes.md).

## A wrong result from the benchmark

The first run with a killed gateway showed reconnections taking over 9 s and subscribers missing alerts. The load
generator was making 18,000 connections from one address to one port, which leaves `connect()` searching for free
ports. With eight source addresses and an unchanged gateway, the same run took 1.3 s and nobody missed one.

## Attempts at 2.1 million

Eight 8-core gateway machines with 262,500 connections each, over user-space tunnels, gave a p99 of 27-62 s on the one
client machine whose results were kept. The suspected cause is packet loss in the tunnels followed by TCP back-off; it was
not verified. With one gateway core on each of 56 machines and loopback clients, the same code gave 0.77-0.89 s. So the
CPU budget holds. Killing 7 of those 112 gateways raised p99 to 1.93 s, because each subscriber held only one and had to
reconnect.

### Backup streams

With two equal streams, both gateways serve a subscriber at the same point of their order, so everyone waits twice as long
(18,000 subscribers on two cores: p99 0.33-0.36 s against 0.19 s). Now the second stream is marked as a backup and written after all
first ones. It then costs no time while both gateways live, and the dead gateway's subscribers wait at most one more pass.

### The tunnels

`plain_tcp.py` confirmed the suspicion, from one machine to two. Up to 120,000 writes a second nothing was lost, and the tunnel
process used 8-12 µs for each message and its acknowledgement: all of one core. Unpaced, the sender's tunnel device dropped 13,043
of 32,000 packets. TCP gives no back-pressure here, because each connection has one packet in flight.

Across machines the sender no longer pays for the receiver, so even one gateway core overran the tunnel: 99,000 drops in five
alerts to 65,000 streams and their heartbeats, and p99 0.53-0.98 s. Hence `writes_per_s_max`. At 100,000 a second, a run with as many streams
dropped 13,700 packets, although it also killed a gateway.

Wrong guess: that 120,000 a second would hold in a large cluster. All rows have 32 gateway machines, 32 subscriber machines and
4.2 million streams.

| Peers per machine | Gateway cores | Writes/s per machine | Drops per gateway machine | p50 | p99, none killed | p99, some killed |
|--:|--:|--:|--:|--:|--:|---|
| 32 | 64 | 90,000 | 297,000-672,000 | 0.79-1.18 s | 4.1-14.7 s | 8-17% unserved when the run ended |
| 2 | 64 | 88,000 | 19,000-282,000 | 0.47-0.49 s | 1.78-1.95 s | 4 of 256: 1.90 s. 12 more: 3.05 s, and 455 unserved after 6 s |
| 2 | 32 | 70,000 | 0-85,000 | 0.55-0.57 s | 1.34-1.84 s | 4 of 256: 1.73 s |

The last row also left one core of each machine to the tunnel. A lower rate cannot finish 65,625 first streams in 1 s, so the next
step is more machines. A cluster of 129 could not be started.

## The resulting order of delivery

A gateway writes by deadline:

1. Chained gateways.
2. Areas in which the version's signed area can start an alarm, in order of S-wave arrival. Streams with no
   area follow, then the backups. Those of a partner that is up come in reverse order, so that they help where it is slow.
3. First versions that sound nothing, and cancellations.
4. Other updates, those that have waited longest first.
5. Explanations and heartbeats.

A stream that gives its `alarm_intensity`, as the resident's page does, gets a version at once only if that can sound somewhere in its area, cancels
or merges, or links another ID. Any other version is appended to a heartbeat: a first one after 2 to 4.5 s, and a revised estimate after 7 to 10 s.
Below 10,000 streams a worker, both delays shrink in proportion. The backup of a partner that is up gets a heartbeat every 30 s, and only the last version, after its expiry.
Streams without a threshold get every version at once.

At each step, real quakes precede drills. A subscriber gets the version that is newest when its turn comes, so
versions that wait are skipped. One whose socket is full is passed over until it drains, and then gets the newest
version of each event that it missed. New connections wait until steps 1 and 2 are done.

## Twice the machines

With 32 gateway machines at 70,000 writes a second each, 19 tunnels still dropped packets: p50 0.55-0.57 s, p99 1.34-1.84 s, and
1.73 s with four gateways killed. With 64 machines at 50,000, p99 was 0.90, 0.99, 0.78 and 0.85 s, and 1.12 s with the kill (one run).

Those runs had no TLS. In an earlier one with two gateways and 18,000 subscribers, killing one 0.1 s into an alert gave a p99 of 0.42-0.72 s with backups, and 1.68-1.71 s without.
With TLS, the 9,000 reconnections took 8.7 s.
