# A very long partition left duplicate IDs unmerged, or linked them late

- **Found by:** `benchmarks.consensus.merges`, seed 1.
- **Symptom:** With 2,500 duplicated quakes, receivers never got the link for 18%. The others took up to 153 s, against a
  limit of 60 s.
- **Cause:** The archive and each receiver's record hold 4,096 IDs, and every merge added one to both. So the merges of the latest quakes evicted the IDs of the earliest.
- **Fix:** In both tables a linked ID counts half, so a merge of two IDs evicts nothing. With 2,500 quakes on 24 nodes, all 65,000 warnings were linked. What remains unlinked is an ID that its
  receiver had forgotten before the partition healed, after 4,096 later quakes. The catalog links those.
- **Cost:** After such a backlog, the archive holds up to 8,192 records of about 1 kB instead of 4,096.
- **Tried, and reverted:** An archive of twice the size alone. 18% of the links still never came, because the receivers' own record evicted the IDs.
- **Kept:** The archive evicts the oldest quake, not the earliest arrival. With 144 quakes and a capacity of 96, only the latest 19 were all linked before, and now at least the latest 48.
- **Test:** `tests/mesh/test_merge_backlog.py`, of which one is expected to fail.

## The delay

Those 2,500 links took a median of 122 s and at most 232 s on 1 Mbit/s uplinks, while drills still took at most 0.13 s. Each duplicate needs two signed versions of about 900 bytes, or 14 ms of an uplink for each copy.

| Step | Copies from the busiest uplink | 2,500 duplicates, by calculation |
|---|--:|--:|
| Votes, which repeat the request, to four members | 4 | 144 s |
| The same to a bare majority, with no loss | 2 | 72 s |
| Distribution in the tree | 3 | 108 s |
| Distribution along a chain, the least that any shape needs | 1 | 36 s |

So no pacing or tree reaches 60 s while each ID has a certificate of its own.

- **Tried:** With 250 duplicates on 24 nodes, the busiest uplink was 74 to 90% full from 5 to 25 s. Sending each vote to three members instead of four let one member finish after 24 s instead of 26 s,
  but the last after 45 s instead of 31 s, and was not kept.

## One certificate for a batch of links

A batch has up to 60 IDs and nothing else, so 2,500 duplicates need about 90 datagrams instead of 5,000. Each member derives the linked version from the version that it holds, and the result carries its own proof. Gateways, clients, the page,
CAP and the catalog therefore still see ordinary versions. Only the verification of signatures knows the new format.

| Design | Why not |
|---|---|
| Votes on a Merkle root of whole versions | It saves the votes, but each version must still travel: 108 s in the tree. |
| A batch of self-contained short versions | Without evidence and area they are no complete versions, and with the area alone they are 250 bytes each. |
| A batch that names each version's number | Members hold different last versions of an ID, so one number would have several contents. The derived number includes a hash of the base's instead. |
| Batches as values of Paxos | Links cannot conflict, so a ballot adds nothing. Of two groups for one ID, the larger has the higher version. |

With the batches, reading the other side's certificates became the limit. These are single runs on 24 nodes with 1 Mbit/s uplinks and 1% loss, each with the changes above it.

| Change | 2,500 duplicates, s to the last link |
|---|--:|
| Before | 232 |
| Batches, and 8 certificates for a query instead of 4 | 181 |
| A reader stays with a source while its pages have news, and the leader sends each batch to the members | 67 |
| 12 certificates for a query, and acknowledged batches | 53, but 128 in a run with drills |
| The other members pause their reading while batches arrive, and a source stops answering at 0.1 s of queue | 46, with drills |

The run of 128 s was no effect of the drills. In a smaller run like it, three members had chosen one source, whose queue then exceeded their timeout, so they asked for everything twice.

**Costs:** A survivor keeps its own solution, and a member gets the linked version only of the IDs that it holds. A restarted gateway therefore copies the whole archive for its subscribers. A linked version with its proof has up to 2.3 kB.
If the leader fails, its successor reads from the beginning. A group with a cancelled, linked or recent version still gets one certificate for each ID.

## Why the capacity remains

Batches do not help beyond 4,096 quakes. To find a duplicate, the committee needs the onsets of both sides' IDs, and a receiver needs its own version to derive the linked one. Nobody on the majority's side knows which of its IDs have
duplicates, so no order of eviction keeps the right ones. The state is linear in the number of quakes, and every bounded table fails the expected failure's test, which sets the capacity below the backlog.

| Larger store, on paper | Why not |
|---|---|
| Four times the capacity in memory | 20 MB on every node, since the archive also fills in a healthy network. |
| A temporary SQLite database, which spills to disk by itself | The event table evicts when an alert arrives, so the warning would wait for the storage card. |
| Evicted certificates written by the runtime, and read back on request | Reader, server and merger would all become asynchronous. The record of reported IDs in every receiver, a browser included, would have to be unbounded too. |

The catalog has the unbounded store, and links any number.

## A store on disk: built, and not kept

The archive moved each evicted record to a temporary SQLite file. It kept the highest stored ID and onset in memory, so that a live alert never read the file. The table of links was enlarged. A member restored its record of a delivery from the
archived entry before it delivered a link. With 400 duplicated quakes on 22 members, and both capacities scaled down to 96, one run each:

| | Members' warnings never linked, of 8,800 | Linked for a subscriber, of 400 |
|---|--:|--:|
| Without the store | 6,710 | |
| With it, and the record restored for batches only | 70 | |
| Restored for whole versions too | 0, all within 11 s | 95 |

Wrong guess: that only old IDs need the restoration. The restored records evicted those of the latest quakes, which are linked by whole versions.

So the store repairs the mesh, and the first variant already passes the expected failure's test. **It does nothing for a subscriber,** here a table of that capacity with the stream's rules, fed with a gateway's warnings: 95 is what the mesh
links without the store. A stream begins each warning with a live version, so it drops the link of an ID that it has forgotten. Every client would need an unbounded table, or would get links of warnings that it never had.
Nodes do nothing with an old link. The price would be SQLite calls in the mesh's event loop, where a hung card would stop the warnings of a node whose archive is full.
