# Delivering each pick exactly once

## The problem

A node can return with an old or empty disk and a wrong clock, and the catalog can return from a backup. Neither
side's memory of what was delivered can be trusted.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| A "delivered" flag on the node | A restored catalog never gets the flagged picks again. |
| The highest sequence number per node | It needs increasing numbers, which an old disk with a wrong clock cannot give. |
| Comparing sets of sequence numbers | It works, but needs a second exchange, and another mechanism for certificates and for replays. |
| A cursor held by the catalog, changed by compare-and-swap | Chosen. |

The cursor names a log entry by a random ID. A row number fails because an old disk assigns it again. A content
hash fails because a restored node can save the same certificate again after new picks, which the cursor would
then skip.

Sequence numbers use all 53 bits for a random start. A time prefix would order boots, but nodes without a clock
boot at the same time every time, and would be left with about 20 random bits.

## Corruption: two wrong guesses

1. The first version rebuilt the log only on `SQLITE_CORRUPT` and `SQLITE_NOTADB`. The 48th of 200 damaged files
   (four bytes at offset 44 of the header) was not recognized, and that node never saved another pick. The rule is
   now inverted: every error except busy, cannot open, full, I/O and locking protocol causes a rebuild. 2,000
   damaged files then passed.
2. Damage was assumed to raise an error. In the write-ahead log it does not: SQLite discards everything after
   the damaged page. After a crash that file holds the newest picks, so the node now scans it for records before
   SQLite opens it.

Salvage scans raw bytes for checksummed records, because reading rows stops at the first damaged page and gets
nothing from a file with a damaged header.

## The storm

- Verifying and storing costs 95 to 144 µs a pick in groups of 7,500 (three groups), about 70% of it in signature
  checks: 14 s for 120,000 picks. The whole catalog process used 28 to 36 s of CPU, including start-up and reading
  all picks back. The rest was not attributed; HTTP, 8,000 upload signatures and smaller groups are in it.
- Trusting the upload's signature alone would save about 10 s. Picks are verified anyway, because the stored
  signature is what makes an exported pick checkable.
- The first benchmark stored 8,533 picks and then stalled, with a load average of 4,000. The cause was the
  benchmark: with 200 nodes per interpreter, thousands of threads waited for the GIL, each waking every 5 ms. A
  switch interval of 5 s in the node processes fixed it.
- The pacing was suspected of wasting the catalog's core on refusals. It did not: there were 315 to 2,980 for 8,000
  nodes, and 9,006 for 16,000, whose time was proportional (65 s against 32 to 36 s). `Retry-After` stayed a plain
  random 1 to 8 s.
- Runs of 56 to 126 s appeared later. In one, the catalog got 2 s of CPU in 16 s on a busy core; sampling in the
  next two found test workers on the same cores. The storm needs about 30 core-seconds, however they are spread.
