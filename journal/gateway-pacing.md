# One congestion window for all of a worker's streams

## The problem

Each stream has one packet in flight, so TCP slows none of them, and a gateway outwrites a slower link. A lost alarm waits 200 ms, and twice as long after each further loss.
`writes_per_s_max` repaired that, but no operator knows the number, and it was off by default.

## First design: probes (last present in de281db)

Every full minute, each worker wrote a comment to half of its page streams, and set its rate from the host's retransmission counter. Behind a 150 Mbit/s link that gave a p99 of 0.67 to 1.09 s. It needed three repairs:

1. A probe that shared the core with heartbeats was slower than an alarm, and found no limit.
2. So did one on a contended core. The next quake met a faster core, and had a p99 of 1.18 s. Probes got 1.5 times an alarm's bytes.
3. Dividing retransmissions by first copies counted the repeats' losses twice. Even then, one estimate was 21% low.

It failed in the whole city ([run 3](where-the-time-goes.md)). Handshakes shared the core with the probes, and no quiet minute preceded the quakes. Gateways retransmitted 3.2 to 11% of their segments,
against 0.3% with a fixed limit, and logged their lowest rate 72 times. That floor, 17,000 writes a second and core, was above the 15,000 that they reached, so it had not slowed them. It had failed to slow them.

A window had been rejected without a trial, because phones delay their acknowledgements. **That was the wrong guess.** A bottleneck is a FIFO queue, so the *fastest* of a batch's 64 subscribers reports on it for all.

## The design

A worker may have as many writes in flight as the path delivered within a target time: 1.25 times the idle round trip, plus 7 ms. It polls `SIOCOUTQ` only when that window is full.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The signal | Delay | Loss comes 200 ms late, and a quake's power cuts look the same. |
| The idle round trip | Timing the first acknowledgement of one batch a second; the lowest eighth of 64 | TCP's smoothed estimate was 55 ms on a path of 0.1 ms, a minute after the handshakes, and the pass then retransmitted 6 packets a page. Its minimum omits delayed acknowledgements, and would throttle a city of phones (not built). |
| The first window | One write a second for each stream, times the round trip | As a permanent minimum, it lost 30% on a link of 40% of that rate (model). |
| No acknowledgement at all | The window doubles every 50 ms, from one round trip on | Doubling from the first poll lost 21% instead of 3% on the slowest link at 15 ms (model). |
| Bursts | A delivery counts less the longer it exceeded the target | A burst passes the link at its full rate, so each worker took that for its share: 32% instead of 3% lost (model). |
| Which streams are polled | All of the oldest batch, and 8 of the others | With 8 of each, subscribers that all delay by 0 to 200 ms held a fast path to a third of its rate (model). |

The model is `Link` in `tests/gateway/test_pacing.py`: four workers of 30,000 writes a second and 8,192 writes each, and a queue of 30 ms. Each cell has the seconds above the link's own time, or the loss.

| Round trip; share that delays by up to 200 ms | 15,000 packets/s | 25,000 | 45,000 | 80,000 | One worker, no bottleneck |
|---|--:|--:|--:|--:|--:|
| 1 ms | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| 15 ms | **6% lost** | 0.3% lost | 0.01 | 0.01 | 0.03 |
| 40 ms | **24% lost** | **9% lost** | 1% lost | 0.04 | 0.08 |
| 10 ms; 90% | 2% lost | 0.00 | 0.01 | 0.01 | 0.01 |

## A floor, because delay can have other causes

A review (by a model) found that the window collapsed to one batch if round trips grew at the quake with no bottleneck, as they would behind other traffic. From 20 to 40 ms, a pass took 2.4 s instead of 0.27, and up to 12 s on a larger worker.

| Repair | A fast path's pass of 0.27 s, with 8 to 100 ms more (model) | Slow links (model) | The tunnel below: p99, s; missed alarms |
|---|---|---|---|
| None | 2.4 s at 20 ms more, and 4.7 s at 38 | As above | 2.4, 2.1; 0 |
| **A floor of 3 s for the first streams** (chosen) | Up to 3.1 s | As above | 2.2, **6.9**; 0 |
| Take a long round trip for the idle one if nothing else was in flight | Mostly under 1 s | Up to 65% lost | Not run |
| Do so once the rate is at that floor | Up to 2.9 s | As above | 10.4, 11.4; 48, 219 |
| Also if a third of the window has not shortened it | Mostly under 1 s, but up to 2.9 s | Up to 70% lost | 6.9, 11.1; 7, 179 |
| A floor of 1 s, or 3 s once the host retransmits 10% (9d60704) | Up to 1.05 s | 6 to 28% lost | 14.6, over 30; 0, 2,057 |
| A floor that rises from 3 s until then | Up to 1.3 s | 3 to 25% lost | 7.8, over 30; 0, 2,036 |

**Wrong guess:** that a short burst of loss was harmless. The model has no retransmitted packets. On real sockets they probably fill the queue themselves, unpaced, and the pass does not recover. Every design that tests the path by losing packets
missed alarms, so the floor is low. The tunnel carries at most 15,000 writes a second, and the floor is 10,900: in a slow minute, even that was too high. The later rows ran on a busier machine than the first, which was not repeated.

## A common pause tells the two causes apart

Only the gateways' own queue drains when they stop writing. One worker's pause shows nothing, since the others keep the queue, so they pause at the same wall-clock times: 25 ms in every 200.
A worker takes part if it has been above its target for 50 ms and its first streams would take over 1 s. If the pause shortens the round trip by less than 5 ms, that becomes its estimate, until a shorter one is seen. No packet has to be lost for this.

| Model | Fast path, 8 to 200 ms more: s for a pass of 0.27 | 45,000 packets/s, no added delay: s lost | 15,000 packets/s at 15 ms: packets lost |
|---|--:|--:|--:|
| The floor alone | 0.44-3.01 | 0.01 | 6% |
| Pauses | 0.44-1.29 | 0.01 | **25%**: the emptied window started again with a burst |
| The earlier rate is held for two round trips after a pause | 0.44-1.30 | **0.06** | 11% |
| Only slow workers pause, and each keeps its phase | 0.44-1.12 | 0.01 | 9% |
| The rate is the window over the measured round trip, not over the target (chosen) | 0.44-1.28 | 0.01 | 8% |

It costs a link of 25,000 packets/s up to 0.12 s of 1.3. At 12,000, just above the floor, the loss rose from 0 to 8% at 1 ms, and from 31 to 55% at 40 ms. With a link of 45,000 and 12 to 40 ms more, a pass of 0.73 s takes 0.95 to 1.2 s instead of 0.8 to 3.0.
With 200 ms more, that link still loses up to 28%, since silence doubles the window.

**The model misled twice.** Real sockets were run with 16,400 pages, and a scratch program that delays the acknowledgements in a TUN device. The fourth row's design gained nothing there: the smallest window, divided by the target, never counted as slow on a worker of that size.
With the fifth, an overloaded link missed alarms, probably because retransmissions kept its queue full during the pauses. A worker now discards what the pauses have shown, and makes none for 3 s, whenever its host retransmits over 5% of its segments.

| p99, s; missed alarms (one quake a value) | No added delay | 15 ms more | 40 | 100 | 25 Mbit/s | That, with a queue of 200 ms | 20 Mbit/s, about the floor |
|---|--:|--:|--:|--:|--:|--:|--:|
| The floor alone | 0.45 | 1.05 | 2.22 | 2.20 | 1.73 | 2.79 | 5.31; 89 |
| The fourth row | 0.45 | 1.05 | 2.24 | 2.23 | 1.86 | 2.49 | 5.41; 84 |
| The fifth | 0.44 | 0.79 | 0.90 | 1.02 | 1.69 | **5.21; 12** | **over 12; 208** |
| That, unless the host retransmits (chosen) | 0.43 | 0.80 | 0.89 | 1.13 | **3.44** | 1.67, 2.92 | 4.93; 37 |

These pages should have 75 Mbit/s. A variant that checked the losses slightly differently gave 1.85 s at 25 Mbit/s, so the 3.44 s may be chance. The model counts no retransmissions, so its losses omit that check.
Subscribers without power cause retransmissions too. If over 5% lose it while round trips grow, the floor of 3 s applies as before.

## The gain

One core's 32,800 pages, on real sockets. The tunnel is a scratch program on the gateways' core that copies packets between two TUN devices, with queues of 500 packets and 12 µs of added work for each packet, to resemble
the city's machines. Each row is one run, and only the last has the floor.

| Path | Pacing | p99, s | Retransmissions a page | Missed alarms |
|---|---|---|---|---|
| Tunnel, shortly after the last handshake | Probes | 7.84, 14.8 | 6.8, 6.3 | 1, 36 |
| | Window | 2.37, 2.12 | 0.02, 0.00 | 0 |
| 150 Mbit/s, imposed just before the quake | Window | 0.70, 0.78 | 0.00 | 0 |
| 16,000 pages, 75 Mbit/s; 8 to 23 ms, and half delay by up to 160 ms | Window | 0.62 | 0.00 | 0 |
| 75 Mbit/s, which needs 1.2 to 1.4 s for a pass | Window | 1.34, 1.34, 1.50 | 0.00 | 0 |

The tunnel's 2.1 s are the core's own time for one write and one acknowledgement a page. Polling takes 2 to 3% of a pass.

## Not done

- **A shorter retransmission timeout** (`TCP_RTO_MIN_US`) needs Linux 6.15, and the window leaves almost nothing to retransmit.
- **`TCP_THIN_LINEAR_TIMEOUTS`** would double the packets sent, during the pass, to subscribers who have lost their power (calculated).

## Limits

A policer that drops without queueing gives no signal, and a proxy acknowledges for the subscribers. Both need `writes_per_s_max`. Gateways that share a link need clocks within a few milliseconds for their pauses.
While handshakes saturate a worker, it measures a round trip that is up to 25 ms too long, and allows a longer queue. That ends within 8 s of the last handshake.
