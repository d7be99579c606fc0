# One catalog on two databases, and its review

The alternatives here were rejected on paper. Measurements of the chosen design are in [catalog-scale.md](catalog-scale.md).

## One writer at a time

Several processes on PostgreSQL raise three races: two uploads continuing one cursor, two certificates linking
overlapping sets of IDs, and a reader paging past a `pick_id` that commits later. Row locks would solve the first
only. Every write transaction instead takes one advisory lock, which is what SQLite does anyway, so one
implementation is right on both. Signature checks, about 70% of the work, happen before the lock.

## Backup as a table copy

`VACUUM INTO` and `pg_dump` would be faster, but are two procedures, and neither moves a catalog between the
databases. Copying the tables of one snapshot into a SQLite file is one tested path. It was not timed on a database
larger than memory. A SQLite catalog was later given a page copy as well (`catalog-scale.md`).

## Archived keys stay

Deleting a pick outright would let a node with an old disk upload it again. Storing ranges of sequence numbers
would be far smaller than a row per pick, but could not tell a duplicate from a different pick with the same
number. The database keeps the key and 8 bytes of the signature.

## The review

- It runs in a process, not a thread. Ingest releases the GIL for every signature, and could wait a 5 ms switch
  interval each time to get it back from a thread running the detector.
- It calls the replay engine, so districts, the noise test and event identity are the mesh's own.
- Picks are associated by travel time from the event's solution, not taken from the detector. A certified event
  then has picks even when the replay cannot find it again, as in a small partition.
- Liveness in the past is unknown. "Live if it picked within an hour" was rejected: in a new or quiet network only
  the nodes beside a bus would be live, and nothing would count against them. A node is left out only if its last
  upload precedes the window by more than a health interval. A node that was off and has returned counts as silent,
  which can hide a backlog quake but not invent one.
