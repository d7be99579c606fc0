# Late acknowledgements on slow uplinks

## Problem

With no fault at all, a foreshock delayed a main shock's alert by up to 10 s where few homes were reachable and uplinks had 1 Mbit/s. After 0.1 s without an answer, less than one
relayed round trip, every datagram to that peer went through all its relays. The relays also held the roles, so their queues made more answers late.

## Options

Each row adds to the one above. The runs are those of `benchmarks.nat_virtual congestion`: 100 homes, five of them reachable. Figures are the main shock's first P to the first alert, and the peak of datagrams
a second. These seeds guided the design.

| Change | Seed 1 | Seed 2 | Seed 4 |
|---|---|---|---|
| Copies only on idle uplinks, at the sender and the relay | 4.5 s, 48,000 | 5.5 s, 57,000 | |
| A path's timeout follows the peer's, and a relayed peer gets one more round trip | 3.9 s, 22,000 | 1.2 s, 4,800 | |
| Timeouts count from the end of the modelled queue, forwarded datagrams included | 1.4 s, 9,700 | 1.1 s, 4,200 | 1.4 s, 23,000 |
| Hole punching yields | 1.4 s, 5,000 | | 1.3 s, 26,000 |
| A gateway is the first relay of a small network, and a path stays on it | 1.3 s, 4,000 | | 1.1 s, 11,000 |
| The model counts only certificates and relayed datagrams | 1.4 s, 3,900 | | 1.2 s, 35,000 |
| A node that has just received an alert expects its aggregators' burst | 1.4 s, 3,800 | | 1.1 s, 4,600 |

Limiting the copies, the obvious fix, was not enough. The second multiplier was failover: an aggregator's acknowledgements wait behind its announcements, so its members took themselves for isolated, and
each probed its cell and 64 random nodes through the same relays. With the last row but without the gateway, as in a large network, four runs with 100 and 190 homes peaked at 4,000 to 8,200.

The model leaves out small datagrams because a city's associator sends thousands of acknowledgements a second. On a fast uplink, they would have added 0.5 s to each of its attempts.

**Tried and undone:** a busy relay dropping probes too. Queues were shorter, but the lost probes widened the searches: with 190 homes, the alert took 2.7 s in place of 1.3 s.

**Not built:** pacing announcements in the process, so that acknowledgements overtake them. Without a measurement of the uplink, it would delay the first warning on every fast link.

## Result

Eight fresh seeds (7000 to 7007), from the main shock's first P:

| | Median member, s | Last member, s | Peak datagrams a second | Dropped by full queues | Late alerts |
|---|---|---|---|---|--:|
| Before | 2.8 to 9.1 | 3.4 to 10.1 | 48,000 to 76,000 | 52,000 to 218,000 | 8 |
| After | 1.2 to 1.9 | 1.4 to 2.0 | 3,200 to 4,300 | 0 | 0 |

## Cost

A failed relayed peer is suspected later, by one direct round trip for each attempt. For about a second after an alert, an ordinary node notices a failed aggregator later.

A related fault caused much of the extra traffic on overloaded cores: a congested aggregator sent updates without asking for an acknowledgement, and then counted every member as absent.
