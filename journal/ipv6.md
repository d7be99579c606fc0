# IPv6

**Problem:** Carriers' NAT is often symmetric, so hole punching fails, and all traffic between two such homes took a relay's uplink. Cut off from their relays, those homes could not alert at all.
A home without IPv4 could not even enroll. Many of these homes have IPv6, where a firewall filters but nothing translates ports.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Who uses IPv6 | Two homes behind NAT, and homes without IPv4 | Everyone who has it. A link to a relay must keep the IPv4 mapping open, and a reachable member's roster address must stay the path that always works. |
| How a peer learns the address | In the offer of hole punching, which exists anyway | In the roster. Prefixes change, and every change would be a roster version for all members. |
| Who relays for a home without IPv4 | Members that the registrar has reached by both protocols | Only gateways, which needs no test, but makes those sirens depend on a server. |
| Roster | 18 more bytes in each record, only in a roster that has any IPv6 address | A table in the header, which each node would hold as Python objects. |
| Sockets | A second one | One dual-stack socket, which would convert every IPv4 address to and from a mapped one. |
| The source address | The stable one (RFC 5014) | The kernel's default, which may be a temporary address that changes daily. |

A dual-stack machine prefers IPv6 for HTTP, so the registrar would have taken it for a home without IPv4. Requests to the registrar now bind their source address.

**What failed:** Behind cone routers both protocols work. With a preference for IPv6 alone, 20 of 189 pairs ended with each end on another protocol, because the limit of one challenge in 50 ms suppressed the one for IPv6.
Such a pair has no path once its mappings expire. A challenge of an IPv6 source is now exempt from that limit.

## The resulting paths

A member whose `[mesh]` table has no `host` listens on its port by both protocols. Roles and relays still go to members that are reachable by IPv4.

| Pair | Path |
|---|---|
| Two homes behind NAT that both have IPv6 | Their offers include the IPv6 addresses, and challenges open both firewalls. That works behind symmetric routers and carriers' NAT. If both protocols work, IPv6 is kept. |
| A home with IPv4, and a reachable member | IPv4 |
| A home without IPv4, and any member | Directly if that has IPv6. Otherwise through a member that is reachable by both protocols. |

The registrar repeats the test of each reachable node and gateway by IPv6, and records those that pass. Up to three of them, from its district or the gateways, are the relays of a home without IPv4. A node is recorded as such
a home if it has no IPv4 route when it enrolls, or later for 10 minutes.

## Measurements

`benchmarks.nat_virtual congestion --homes 100 --first-seed 7000 --seed-count 8`, in virtual time. Five homes are reachable, and half of the others have symmetric routers.

| Homes with IPv6 | Relayed datagrams of a run, median | First P to the last member, s, median / worst | Dropped by full uplinks | Broken promises |
|---|--:|--:|--:|--:|
| None | 27,600 | 1.57 / 1.77 | 118 | 0 |
| Half, and 10% have only IPv6 | 24,600 | 1.52 / 1.91 | 0 | 0 |
| All | 17,000 | 1.49 / 2.21 | 0 | 0 |

The relays carry 38% less, and the time does not change beyond the noise, since the roles are on reachable nodes. The gain is in faults: 20 homes behind symmetric routers now alert after all their relays have failed.
`tests/nat/test_kernel_nat.py` runs real processes behind the kernel's NAT and IPv6 firewall, one of them without IPv4. No physical router and no NAT64 was tested.
