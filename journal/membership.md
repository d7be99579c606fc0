# Membership without a common switch

## Problem

Used as an organizer would use them, the production commands lost warnings and events in six ways: a reset, an
enrollment, a restart during an enrollment, a move, a restore, and a partition of 14 quakes. The fault campaigns had
two quakes a trial and only revocations, and saw none of them. Three assumptions lay beneath all six:

1. All members switch rosters at the same instant (journal/roster-distribution.md). A reset had no such instant, a
   booting node ignored it, and a newcomer could not talk to anybody before it.
2. A certificate is verified against the verifier's present roster. A move or a revocation then made history invalid.
3. Everything that still has to be merged fits the event table, which fits one datagram.

## Keeping rosters equal

| Option | Why not, or result |
|---|---|
| Give resets and boots the common switch time | Narrows the window. A member that misses one poll, or has a wrong clock, is still outside it. Not built. |
| Learners, promoted by a second publication once the catalog has seen every member report the first | Never true of offline members, and it makes detection by a new node wait for the catalog and for health reports, minutes apart. Not built. |
| Joint configuration: run the old and the new layout side by side | Right by construction for two versions, but doubles every role, and there can be many versions. Not built. |
| Accept any sender in any role | Gives up the rule that no single member is believed. Not built. |
| **Converge on contact:** acknowledgements carry the version, and the older side fetches the difference from the newer | Built. Skew between members that can talk lasts a few round trips, like a failover. |

A wrong first guess was that a hint ("poll the catalog now") would do. It fails exactly when it matters: newcomers
download a roster, the catalog stops, and to them the whole network looks dead, so they form their own committee.
The transfer therefore has its own datagram type, which carries the sender's key. The digest and signature of a roster are
known only to members, so they serve as the newcomer's credential, and no per-member signature was needed.

A reset first seemed to need an epoch change signed by the network's key. With rosters spreading in a second it does not. It only needs numbers
that cannot collide with those of a committee behind a partition, hence a million for each root. That also removed its need for the catalog.

Time from the first member's download until the others had the roster, in virtual time, with 1% loss:

| Members, and enrollments | Runs | Median | 99% | Fragments sent per member: mean, most |
|---|--:|--:|--:|--:|
| 27 + 5 | 3 | 0.2 to 0.3 s | 0.5 to 0.7 s | 5, 67 |
| 195 + 5 | 3 | 0.5 to 0.8 s | 1.3, 3.2 and 21 s | 9, 116 |
| 2,900 + 100 | 1 | 6.3 s | 14 s | 15, 385 |

About 1% of the nodes are in a Wi-Fi dropout at any time, which matches the slowest. In a large network the aggregators' budget of 40 fragments a
second sets the pace, and there a change touches few cells. The cost moves from the catalog to the aggregators: up to 0.4 MB for each version.

One mechanism of the old design stays, as a preference: an associator cites new members only if there is no quorum without them. It used to
be a ban for 600 s, which would have blinded a pilot that grew from 5 to 100 nodes.

## Certificates

Validity and authority were one test. Split, validity needs only keys, which never change, and the chain, which now keeps its history.
Receivers no longer check the geometry of a regular certificate: that check was what a move broke, and it protected against nothing,
because three committee keys could already raise an alert. Listing all past epochs in the roster would have made history
unforgeable by three retired keys, but grows the header, which every update transfers. Only the roots are listed.

## Long partitions

| Option | Why not, or result |
|---|---|
| A larger event table | Every announcement scans it, and its inventory no longer fits a datagram that the first release reads. |
| Anti-entropy over all history | After a power cut, 8,000 nodes would each fetch hundreds of certificates. |
| The catalog returns duplicates in its receipts | Unbounded, but merges would then need a server. |
| **An archive, offered by signers and gateways** | Built. It is as large as a receiver's memory of warnings. The catalog links the rest by itself. |

The first version passed 50 injected duplicates in virtual time, and lost 2 of 34 merges on real processes. The committee merged all 12
recent duplicates in one step, with more from the archive, and those certificates evicted each other from the table of 24 before they were
delivered. The batch also delayed a live alert to 2.6 s. Now an evicted certificate is still delivered, expired groups merge one at a time and yield to live
updates, and a member that has seen a merge asks for those that it missed.

### More than 80 duplicates

The schedule of `tests/mesh/test_long_partitions.py` with more quakes, 200 s apart, on 24 nodes (virtual time, seed 1, one run each):

| Duplicates | Archive, IDs | Last merge, s after healing | Never merged at a receiver |
|--:|--:|--:|--:|
| 80 | 512 | 53 | 0 |
| 200 | 512 | 134 | 0 |
| 300 | 512 | 191 | 26 |
| 300 | 1,024 | 204 | 0 |
| 480 | 1,024 | 306 | 6 |
| 500 | 1,024 | 12 | about 485 |

Each merge adds the other side's ID, which evicted an event that still waited. The archive now has room for both. `DeliveryFilter` has the same
limit near 500; it was not doubled, because every new warning scans it.

The time is open, and no pace repairs it. A merge is two certificates, which cost an aggregator of 64 members 0.9 s of a 1 Mbit/s uplink. Sending each to
only a third of the cell would reach about 190 a minute, with one unacknowledged copy, and virtual time has no uplink with which to check that. A real repair
is a new signed value that links many pairs at once, from which receivers derive the merged versions. It was not built.

### Pulling merges along a tree

The guess above, that only a new signed value would do, was wrong. The limit was the aggregator's fan-out of 64, not the size of a certificate.

| Option | Why not, or result |
|---|---|
| One signed list of many links | Subscribers, the catalog and stored files would all need a second kind of proof. Not built. |
| Acknowledged push along a narrow tree | A node that restarts loses its subtree's backlog, so it needs a pull as well. Not built. |
| One cursor for all sources, in order of issue time | A gap at a source, or a leader's slow clock, skips a merge for good. Not built. |
| **A cursor for each source's archive, and a tree of degree 3** | Built. It replaces the offers, the recall and the partial inventories. |

`benchmarks.consensus.merges`, 24 nodes, 1 Mbit/s uplinks, seed 1, one run for each step:

| Step | Result |
|---|---|
| First version | 40 of 100 duplicates in 57 s. A round ended only when the event table had its certificate, so the leader stepped down after each archived one. |
| Rounds also end on an archived certificate | 300 in under 48 s |
| No `Accept` beside the leader's vote, and no page beside requested certificates | 500 in 73 s: no gain in rate |
| Two quakes in flight | 500 in 103 s. Presumably acknowledgements waited behind votes, which were then retransmitted. |
| Unacknowledged votes while four members answer | 500 in 56 s |
| Sources take turns of 64 queries, so that a faulty one starves no other | 500 in 49 s |

Two smaller bounds went with it. The event table ranked a merge by its issue time, so merges displaced live quakes; that was the reason for holding back
the tenth ID of a quake. A merged ID now ranks by its origin time, and 40 IDs of one quake merge within 29 s. A siren's table of 64 warnings would have
lost a current one to the backlog, and sounded again.

The time is still linear, and the memory still ends at 4,096 IDs: of 2,500 duplicates on 20 Mbit/s, 82% were linked within 153 s and the rest never. The tree was run with at most 300 nodes, and not on weak boards or behind routers.

### Two epochs during one alert

Receivers refuse a live certificate from before the previous epoch. Two members that fail together are replaced within seconds, so a gateway that returned
just then stayed unwarned. Accepting older epochs would let more stolen keys warn. The committee now issues such an alert again, as after a revocation.

### Enrolling during the upgrade from 0.1

Holding new members back until `finish-upgrade` would remove the late alert that is described below. It was rejected: their sirens would stay silent, and a
dead node could not be replaced, for as long as the upgrade takes, to save 0.2 s for a quake in the minutes of one switch.

## Public alerts

| Option | Why not, or result |
|---|---|
| The gateway signs a public alert | One stolen gateway key would forge alerts. |
| Two signatures in each vote | No step for the organizer, but 200 more bytes in every announcement for ever, and old relays drop the second. |
| **Votes sign a digest of the evidence** | Built. The first release cannot verify them, so an upgraded network switches with one command. |

The solution's onset was a second leak: in a sparse network it is one home's arrival time and its position to 1 km.

Positions in the roster are rounded to 0.001°. Travel times would allow 0.005°, but the distance between two nodes could then be
0.7 km wrong, and promise 2 is stated to 15 km.

## What a review found

- Splitting validity from authority left the chain out: it took a past epoch's change from revoked voters, and that epoch could then warn.
  Authority now also depends on the changes since the last appointed epoch, so the roster lists every earlier anchor beside the roots.
- A change with two revoked voters stops every new verifier unless the anchor has passed it, and a stale catalog hides it from the publication.
  Asking the gateways too would only narrow the window. A reset at every revocation would grow the header daily. A new root is now appointed
  when two members of the last known committee are revoked, which misses only a catalog that is two or more changes behind.
- The first release and this one ran together in virtual time, with half of the members having polled. A reset left 6 to 8 of 32 members
  unwarned (5 runs), so it is refused until the upgrade is finished. Enrolling 20 nodes into 56 warned everybody, but after 1.7 s in one of 4 runs.
