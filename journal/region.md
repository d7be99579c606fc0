# A region of 380,000 members

**Question:** What grows on a node when the city is ten times as large? A virtual run cannot show all of it, because its nodes share one roster and its cached topology. So the real commands and the roster's operations were timed too.

## Whole commands

`benchmarks.network_commands --nodes 380000 --runs 1`, on one core of a busy machine, before the changes below. Keys were registered directly, not over HTTP. Nothing failed.

| | Worst time, s | Resident memory, MiB |
|---|--:|--:|
| `import` / `invite` | 16 / 30 | |
| `publish` | 17 | |
| Start of the catalog | 2.8 | 363 |
| First start of a node, with its download | 2.9 | 138 |
| Restart of a node | 1.4 | 88 |
| From `publish` to a node's switch | 8.7 | 98 |

## What grew, and what changed

| Cost | 38,000 | 380,000 | Change |
|---|--:|--:|---|
| The districts' coverage and the committee's ranking, computed on the event loop at first use, which for a standby is during a quake | 0.04 s | 1.1 s | Computed with the topology, at the start or in the update's thread. A prefilter of cells, with identical results on eight rosters, cut the whole from 1.34 to 0.85 s. |
| A scan of all records for each further cell's relays, which also made them resident | | 3 ms | Done once for a roster. It had also made the virtual run quadratic. |
| The block hashes that each update fetches from a peer, by calculation | 6 kB | 62 kB | Pages of 120 hashes, of which only the changed ones travel: about 3.5 kB for an enrollment. A roster below 1 MB keeps its single round trip. |
| A publication, which locks the registry while an enrolling machine waits at most 15 s | 2.6 s | 17 s | One build instead of two, and no decoding of each previous member. Not timed again. |

## What still grows

Every node holds the whole roster, which is 64 MB in memory and in each write to its storage card. An ordinary node now computes the coverage too. A request to the catalog still lists every block's hash, about 78 kB.
Ten times the members also change ten times as often. Only a roster that is divided by district would end that, and a node verifies the picks and votes of any district.

## The alert in virtual time

`benchmarks.city_growth --nodes 380000 --origin-s 14 --end-s 19` was stopped at second 15 of 19, when it had used over 50 GB on a shared machine. It gave no result, so the load at this size is not measured on the present mesh.
