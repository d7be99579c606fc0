# NAT traversal

## Problem

Every datagram went to the address from which its receiver had enrolled. A home router drops it, so a pilot with all homes
behind NAT had no mesh. Failover makes this harder than the usual case: it contacts new peers in mid-quake and gives up on
them after 240 ms. The current figures are in `docs/networking.md`. Those below come from `benchmarks.nat_virtual` with
`--first-seed 1`, unless stated.

## Options that were reasoned about, not built

| Option | Why not |
|---|---|
| Punch first, then send (ICE) | Offer, answer and challenge take five one-way trips before the first datagram leaves: 75 ms at best, and a timeout after one loss. |
| An ICE library with TURN servers | It owns the socket, so it cannot run in virtual time, and it adds servers to the alert path. |
| Look up a peer's relay on demand | One more round trip. Relays computed from the roster need none. |
| Aggregators as relays | Heartbeats would be free keepalives, but relays are needed most when the aggregators have failed. |
| Relays for each node, not each cell | The load is more even, but addressing a cell costs up to 144 more link keys instead of 3. |
| Only gateways as relays | Their load grows with the city. |

## What was built

**Three copies first, then one.** A first datagram takes all relays, and so does a retransmission after 0.1 s. Using all of
them always would cost a node behind a symmetric NAT about 14 MB a day (calculated). With one it is 7.4 MB. The price: killing
a relay raised that pilot's median latency from 0.31 to 0.39 s (5 seeds).

**The receiver starts punching,** so probes of failed nodes cause no punching.

**A relay queues instead of trusting a source address.** An answer returns through a relay with which the first sender
is not registered. The relay's challenge and that answer both take one round trip, so the relay holds the answer until the
challenge is answered. An acknowledgement is no substitute for the challenge, because a member can predict its counter.

**Lookups are paced.** A reachable node that is silent has usually failed, not moved. Asking the gateways on every
retransmission would load them most during an alert after a power cut, so a node makes at most six lookups in 4 s.

## Wrong guesses

- Gateways first filled every gap in a cell's three relays. With 2% of 38,000 nodes reachable, one had 11,903 clients, more than
  its 8,192 links. Using them in a large network only for cells with fewer than two relays gave 3,638.
- A relayed round trip (60 to 80 ms) exceeds the retransmission interval, so about half of the heartbeats on such a path are sent
  twice: 95 requests for 60 heartbeats. This remains, and fits the budget.
- Pings through third nodes, which detect one-way links, at first followed every retransmission. That raised an ordinary
  node from 2.7 to 7.7 MB a day with no NAT at all, and above 10 MB with symmetric NAT. The idle test found it.
- Ranking reachable nodes first did not move the committee, whose first epoch is the first five nodes to enroll. Members now
  also endorse replacing an unreachable member.

## Rejected: standby paths

A side of a partition without a relay keeps its direct paths but cannot open new ones. Commit b85c1e5 keeps punched paths to
the next aggregator candidates in a cell with no reachable node. 20 homes behind cone routers, split in half, 20 seeds:

| Standby peers | Runs with a missing or late alert | Ordinary node, MB a day, median / maximum (9 nodes) |
|--:|--:|---|
| 0 | 4 | 3.9 / 4.0 |
| 3 | 2 | 6.2 / 19.5 |
| 6 | 3 | 21.1 / 21.7 |
| 17 (all) | 0 | 29.3 / 29.8 |

Only the full mesh clearly helps, probably because the three roles fail over to different nodes. Even with keepalives from one end
only, it would exceed the budget of 10 MB, and it does nothing for symmetric NAT. Commit d0dd80a removes it.

The one failure with mixed routers (seed 1006) had a reachable node on the isolated side that was not one of the cell's
relays. Letting senders try the aggregators as further relays might close that case, and was not tried.

## Cost of a link

Converting a peer's Ed25519 key took libsodium 52 µs, and the key exchange only 42 µs, because the conversion checks the
subgroup. Registration has made that check. The plain birational map takes 19 µs in Python, and a test compares the resulting
keys with libsodium's. Storing converted keys in the roster would save those too, for 1.2 MB more in a city.

`python -m benchmarks.link_cost`, both ends together, alternating with commit 77327ba on a busy machine:

| µs | Before | After |
|---|---|---|
| First datagram to a peer | 282, 310, 303 | 212, 206, 142 |
| Later datagram | 15.7, 15.8, 15.7 | 15.6, 15.2, 13.5 |

Later datagrams gained almost nothing. The link table and replay window became simpler, path selection added calls, and the
two were not timed apart. No function has more than a ninth of that profile.

## The namespace tests

The test kernel has NAT but no netem, so the benchmark delays packets through a TUN device. A router that accepts unsolicited
datagrams itself tracks the peer's first challenge as a connection, and then gives the node another port. Pilots of such
`unfiltered` routers relayed at least as much as symmetric ones. Opening the mapping with a datagram of low TTL might avoid
that, and was not tried.
