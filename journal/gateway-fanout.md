# Fan-out: how to write one alert to many sockets

## Problem

99% of 2.1 million subscribers within 1 s on 64 cores needs 33,000 deliveries a second per core. The aim was also twice
the rate of the better of Mosquitto and nats-server. All figures are for one server core, 18,000 loopback connections
and a busy 32-core EPYC virtual machine. The comparison with the brokers is in `docs/gateway.md`.

## The floor

A bare Python loop of `socket.send` with 470 bytes, with no event loop, took 238-303 ms a round (14 rounds), or
59,000-76,000 a second. `perf` showed a flat kernel profile led by `__inet_lookup_established`, `__tcp_transmit_skb`
and `tcp_ack`: on loopback the sender also pays for the receiver's side. Congestion control made no difference beyond the
noise (Reno 232-310 ms, CUBIC 242-265 ms, against BBR above).

Twice nats-server is about 66,000 a second, which is the floor itself. **The aim was missed: the gateway reaches 1.5 times
nats-server, and 1.1 to 1.5 times with TLS.** Batching system calls with io_uring was not tried.

## Options

| Write path | Deliveries/s, three alternating runs (medians of 7) |
|---|---|
| A Python method that checks `is_closing`, then `transport.write` (chosen) | 48,500, 53,300, 47,900 |
| The bound `transport.write` | 53,600, 49,300, 46,300 |
| `os.write` on the descriptor, bypassing the transport | 57,100, 56,600, 58,600 |

Wrong guess: that the Python-level wrapper mattered. It is lost in the noise. `os.write` gains 15% by itself, but that
one-line experiment handled no partial write, does nothing for TLS, which residents use, and can write to a reused
descriptor between the transport's close and `connection_lost`. It was not committed.

An aiohttp handler per stream was measured beforehand at 55,000-68,000 a second and 9.7 KiB a connection, against
73,000-75,000 and 1.3 KiB for a bare protocol (15,000 connections, a quieter machine). So the listener reads the request
line, keeps streams, and gives all else to aiohttp. The price is no keep-alive.

## Scheduling

Restarting from the epicenter on every update would starve distant areas, and a version number per subscriber adds
work to the hot loop. Instead each event has an ordered set of batches that lack its newest version; an update appends
only those not queued. A property test interleaves versions, writes, pauses and resumptions.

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

## A wrong result from the benchmark

The first run with a killed gateway showed reconnections taking over 9 s and subscribers missing alerts. The load
generator was making 18,000 connections from one address to one port, which leaves `connect()` searching for free
ports. With eight source addresses and an unchanged gateway, the same run took 1.3 s and nobody missed one.

## Two attempts at 2.1 million

Eight 8-core gateway machines with 262,500 connections each, over user-space tunnels, gave a p99 of 27-62 s on the one
client machine whose results were kept. The suspected cause is packet loss in the tunnels followed by TCP back-off; it was
not verified. With one gateway core on each of 56 machines and loopback clients, the same code gave 0.77-0.89 s. So the
CPU budget holds, and the network path is unproven.
