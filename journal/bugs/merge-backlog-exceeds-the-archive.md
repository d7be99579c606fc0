# Open: a very long partition leaves duplicate IDs unmerged, or links them late

- **Found by:** `benchmarks.consensus.merges`, seed 1.
- **Symptom:** With 2,500 duplicated quakes, receivers never got the link for 18%. The others took up to 153 s, against a
  limit of 60 s.
- **Cause:** The archive and each receiver's record hold 4,096 IDs, and every merge added one to both. So the merges of the latest quakes evicted the IDs of the earliest.
- **Fix:** In both tables a linked ID counts half, so a merge of two IDs evicts nothing. With 2,500 quakes on 24 nodes, all 65,000 warnings were linked. What remains unlinked is an ID that its
  receiver had forgotten before the partition healed, after 4,096 later quakes. The catalog links those.
- **Cost:** After such a backlog, the archive holds up to 8,192 records of about 1 kB instead of 4,096.
- **Tried, and reverted:** An archive of twice the size alone. 18% of the links still never came, because the receivers' own record evicted the IDs.
- **Not built:** A store of unmerged IDs on disk. Every kind of receiver, a resident's browser included, would need an unbounded one too.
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
- **What would work:** One certificate for a list of links. About 28 pairs of IDs fit a datagram, so 2,500 need 90. It is a second signed format, from which gateways, clients, the page and the catalog would each have to derive the
  merged versions that they deliver today. It was not built.
