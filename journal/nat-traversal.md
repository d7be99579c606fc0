# NAT traversal

## Problem

Every datagram went to the address from which its receiver had enrolled. A home router drops it, so a pilot with all homes
behind NAT had no mesh. Failover makes this harder than the usual case: it contacts new peers in mid-quake and gives up on
them after 240 ms. The figures below come from `benchmarks.nat_virtual` with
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

## How reachability is tested

Most home routers use network address translation (NAT), and drop any datagram that is not an answer. A member is *reachable* if unsolicited UDP arrives at its address in the roster. Reachable nodes, one for each site, come
first in every role's ranking, and replace committee members that are not reachable. Other nodes hold roles where too few
are reachable.

The registrar tests which members are reachable, and records the result in the roster.

| When | Test | Recorded in the roster |
|---|---|---|
| `quakemesh enroll` | The registrar sends a datagram to the node's port, from a new socket. | The source address, as the seed address, and whether the datagram arrived |
| At start, then every 5 minutes if reachable and every hour if not | The same, through `registrar_url` in `[mesh]` | A change of reachability, or the new address of a reachable node |

The node signs its report, and the registrar accepts it only from the address that it names.

That test can pass wrongly: some routers admit anything from a machine to which the node has sent, and a gateway often
runs on the registrar's machine. Before a running node calls itself reachable, it therefore repeats the test on a temporary
socket, whose port nobody has forwarded. If that datagram arrives too, the node cannot tell such a router from a DMZ or
from having no firewall, and keeps the result of its enrollment.

## How a path is chosen

A datagram for a node behind NAT can always go through one of that node's *relays*, which all members compute from the roster: a reachable node of its cell, and two elsewhere in its
district. In a network of up to 1,024 nodes, two gateways come first, and replace the last of those. In a larger one, gateways serve only where there are too few nodes.

The node challenges each relay every 20 s, which keeps its router's
mapping open and tells it its public address. It also sends a `Keepalive` to the first four standby aggregators of its cell, so that its router admits their warning. If every node is reachable, there are no relays and no keepalives.

A sender chooses the path for each datagram by what it has heard from the peer lately.

| State of the peer | A datagram goes |
|---|---|
| Heard directly in the last 28 s | Directly |
| Heard only through a relay in the last 28 s | Through that relay |
| Reachable, and never heard through a relay | Directly |
| Otherwise, or if an acknowledgement is late by 1.5 retransmission intervals (at least 0.1 s) | On one path, and as copies through its other relays and to its last known address. The paths take turns, and a direct one that worked in the last 28 s is always used. |

A late answer is more often a queue than a failed path, so **copies take only idle uplinks**, at the sender and at the relay. The copies of probes for a peer that has been silent for 1 s
back off exponentially. A timeout counts from the end of the sender's queue, and allows one more round trip for a relayed peer.

The first datagram to a new peer thus waits for nothing. Its receiver challenges the sender's last known address. If traffic is still relayed 1 s later, the two exchange addresses
through the relay and challenge those. Nodes with the same public address also try each other's LAN address. If
punching fails, as it does with a symmetric NAT, traffic stays on the relay, and attempts back off to one in 5 minutes.

Paths recover from these failures without anyone's help.

| Failure | Recovery |
|---|---|
| One relay is down | New contacts use the others. A path that used it loses about 0.1 s. |
| All of a node's relays are down | The node registers with two gateways, and keeps its direct paths open with keepalives. It has exchanged addresses with its cell, at its start and every two hours, so two nodes behind cone routers get a path if both send. |
| A router restarts or gets a new address | The relays learn it from the next keepalive, within 20 s. |
| A reachable node moves or loses its forwarded port | Peers that get no answer look it up through its relays and the gateways. The roster follows. |
| A node restarts | It challenges up to 256 peers stored in `member.peers.json`, beside its key. If addresses are unchanged, that needs no relay. The file is safe to delete. |

## The namespace tests

The test kernel has NAT but no netem, so the benchmark delays packets through a TUN device. A router that accepts unsolicited
datagrams itself tracks the peer's first challenge as a connection, and then gives the node another port. Pilots of such
`unfiltered` routers relayed at least as much as symmetric ones. Opening the mapping with a datagram of low TTL might avoid
that, and was not tried.
