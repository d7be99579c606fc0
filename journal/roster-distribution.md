# Roster distribution

## Problem

The roster of 38,000 members has 6.4 MB, a node may use 10 MB a day, and a growing network changes its roster
many times a day. The roster also holds home positions, and the catalog may have no TLS.

## Options

Bytes per member and update, request and response, from one run of `benchmarks/roster.py` for each
`_BLOCK_BYTES`:

| | 100 enrollments | 1 move | 10 moves | 100 moves |
|---|---|---|---|---|
| Whole file | 6,384 kB | same | same | same |
| All blocks, compressed | 2,341 kB | same | same | same |
| Changed blocks of 2 KiB | 48 kB | 42 kB | 49 kB | 123 kB |
| **Changed blocks of 8 KiB** | 17 kB | 14 kB | 42 kB | 297 kB |
| Changed blocks of 32 KiB | 12 kB | 24 kB | 129 kB | 1,008 kB |

Small blocks pay for the list of hashes, large ones for unchanged records. A log of changed records would be
smaller still, but was not built: the catalog would need every past version, and a second path for members or
restored catalogs that have no version in common. With block hashes the catalog has no state, and a first
download is the same request with no hashes. An answer takes it 2.4 ms, so one version costs about 90 CPU
seconds over a 5-minute polling period (extrapolated to 38,000 members).

Two properties of the file would have made most blocks differ. `site_index` was numbered in order of first
appearance, so one move could renumber every later site; it is now the lowest node index at the site. The header
grows by a byte at version 128, which shifts every record; it is now a block by itself.

Publications are at least 10 minutes apart, which bounds a day of enrollments at 144 × 17 kB = 2.5 MB.

Each update left the previous file mapped: a node's resident memory rose from 74 to 100 MiB in four updates,
because the old roster is in reference cycles and an idle node rarely runs a full collection. With a collection
after each switch it stays at 74 MiB, of which 42 MiB is anonymous.

The node and site IDs later moved to a section of their own, to keep them out of a node's memory. That alone
changed the row for 8 KiB to 17, 17, 22 and 187 kB.

A signed request alone would let an eavesdropper read the response or replay the request. The response is
therefore sealed to the member's key, which needs no nonce and no correct clock.

## How a change spreads

Gateways poll the catalog every 5 s, and nodes every 4 to 5 minutes (`roster_poll_interval_s` in `[mesh]`).
The first to get a new roster passes it to its peers, and each uses it at once, without a restart. Alerts continue meanwhile:

- Two members with different versions find out from their first message, and the older one fetches the difference.
  That also works after a partition, and while the catalog is down.
- A new node brings the roster to the peers that do not know it yet.
- An alert of the committee is accepted whichever version has its evidence, and it
  stays verifiable after moves and resets. Once two of its signers are revoked, a
  subscriber accepts it only as a past alert of an event that began before then.
- A revoked node gets no roster. Its peers answer it with its signed revocation, and it then reports no picks. That covers
  the latest 1,024 revocations.
- A node whose disk has failed keeps the new roster in memory.

A network has at most 400,000 members, revoked ones included. Further enrollments are refused.

A member cannot get a roster from a peer in two cases, and then waits for the catalog or another member: if the changes
exceed 4 MiB, or if the peer is a new node and the member has missed over eight key rotations.

## Alerts while a roster spreads

Each member used to switch when it polled, so for five minutes some knew a new node and others rejected its
picks as evidence. That was believed to cost at most one version of an alert. But an event keeps its first evidence.
In virtual time, with 20 nodes, one quake, and 16 random choices of the 30 to 90% of members that had switched (an
unknown node was modelled as a revoked one with another key):

| New nodes | Runs with an unwarned member | Runs with no old node or gateway warned |
|---|---|---|
| 1 | 1 of 16 | 0 |
| 4 | 4 of 16 | 2 |
| 4, gateways switch first | 4 of 16 | 2 |
| 1 or 4, and no old member or every one has switched | 0 of 64 | 0 |

Faster polling by gateways therefore does not help. A roster now carries the time of its last added or moved
member, and everyone switches 1.1 polling periods after it. Other changes still apply on download. A rule that
keeps new nodes out of the evidence was not built: it would cover neither moves nor changed rankings.

The topology is now computed in a thread before the switch. After four updates a node's anonymous memory was
33.1 MiB, against 28.9 at its start. `MALLOC_ARENA_MAX=1`, which the unit sets, gave 30.3 (one run each).
