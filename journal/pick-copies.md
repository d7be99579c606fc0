# Copies of picks on the aggregators

A saved pick had one copy until its upload. A quake destroys the nodes with the most valuable picks, and can cut the catalog off in the
same minute. An alert could also cite a pick whose write a power cut had interrupted. Yet three aggregators had received each of those
picks, and forgot them after 30 s. They now store them and upload them.

| Question | Chosen | Rejected |
|---|---|---|
| Storage | One append-only file for each day, in the pick log's checksummed frames. An append takes 0.2 ms of CPU and dirties one page. | Entries in the pick log, which has a cursor and retention already. But 20,000 more entries a week would be verified at each boot, would count as the node's own backlog, and could displace its own picks from the queue during a disk fault. A second SQLite file writes several pages for each pick. Both on paper. |
| Upload | A field of the aggregator's regular upload. The quiet city makes no further request, and the cursor that advances in the same transaction reveals a later restore of the catalog. | An endpoint of its own, which needs a second request to advance the cursor, as recordings do. |
| Time of the write | 5 s after the receipt, or with the recording after a warning | At once: the first picks of a quake arrive when the aggregator's time matters most. |
| Duplicates | The catalog looks up each copy's signature before it verifies any: 15 µs for a stored pick. | Verifying and inserting each copy took 230 µs. A node's own pick takes 124 µs, so three copies would have multiplied the cost of a pick by 6.6 instead of 1.4. |

Those times are the CPU time of `ingest_uploads` with decoding, on SQLite, for 46,080 picks in uploads of 96; one run each, on a busy core.

That holds only for a copy that follows its original. After a quake, the first of three aggregators' upload slots precedes the node's own three times in four,
and the catalog would verify most picks twice, just when it is saturated. Copies, and recordings too, therefore wait for four slot periods after the last alert:
152 s with 38,000 nodes. A destroyed node's picks arrive that much later.

A node's own backlog goes first: an upload carries copies only if it ends that backlog, and at most 16 kB of them. After a power cut or a
loss of Wi-Fi there are no copies, because the aggregators received nothing. After an outage of the catalog, the rest follows
in one upload every 36 to 57 s.

An aggregator does not verify signatures, so a member of its cell can send it forgeries. It keeps 60 picks of one node in 5 minutes, and the
catalog lists a forgery as unverified. The key of a genuine pick is never taken.

A pick that was sent but not saved now reaches the catalog. Its sequence number cannot be used again, because each process starts at a random
53-bit number and reads no counter from the disk.

A pick that reached no aggregator still [has a single copy](bugs/picks-without-any-copy.md).
