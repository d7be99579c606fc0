# Fitting a node into 64 MiB

## Problem

The stand-in forks its nodes from one parent, which hid the size of a real process. With 38,000 members,
`benchmarks/node_footprint.py` found 74 MiB resident in an idle ordinary node and 85 MiB in an idle associator.

## Changes

One run each, in MiB.

| Change | Ordinary, idle | Associator, idle |
|---|--:|--:|
| None | 74.0 | 85.2 |
| Bisect the grid with a stack instead of recursion | 66.5 | 77.0 |
| Release the pages of a replaced roster | 66.4 | 71.6 |
| Start `quakemesh node` without Typer | 56.5 | 61.5 |

- The grid is global, so about 20 levels of recursion each held an index array of the whole city. Their peak
  fell from 8.5 to 2.5 MiB. The allocator had never returned that memory.
- Releasing the old roster before verifying the new one also cut the ordinary node's peak from 4.4 to 1.4 MiB
  above its idle size.
- Importing Typer costs 2.2 MiB, so it first looked harmless. Invoking a command loads Pydantic and 8.4 MiB more.

## What did not help

- Releasing the pages of the current roster after start-up changed nothing: they were all resident again a
  minute later.
- `malloc_trim` returned 0.7 MiB.
- The unused sensor modules cost 0.1 MiB. OpenSSL costs about 5 MiB, but `asyncio` and `hashlib` both load it.

## The associator in a quake

It peaked at 80 MiB. `tracemalloc` found 4.3 MiB of signed picks and 3.9 MiB of decoded observations, each kept separately
for a cell's three aggregators; 2.9 MiB of state for probed peers; and a detector that had outlived a roster update.
Single runs, with other work landing in between, so the steps are not exact gains.

| After | Idle | Peak |
|---|--:|--:|
| A smaller pick buffer, and neighbor searches in chunks | 62.5 | 76.1 |
| Packed records and fewer signed picks per cell; the roster's IDs in their own section | 58.3 | 67.0 |
| Further mesh changes, new features and `MALLOC_ARENA_MAX=1` | 61.0 | 66.5 |
| The same with `MALLOC_MMAP_THRESHOLD_=65536` (not kept) | 58.6 | 65.1 |
| The same with `PYTHONOPTIMIZE=2` instead (not kept) | 58.2 | 63.8 |

- Moving the IDs cut the resident part of the roster from 6.1 to 2.6 MiB in every role. A district's members are
  scattered over the file, so reading them had touched every page.
- The last two settings would help only a node that the service unit starts. The second also removes assertions, and was not
  tried with ObsPy.

## Standard input

At 50 reads a second, an idle node used 3.1% of a core with a thread handoff for each read (one run), 2.1 to 2.6%
when it registered the descriptor with the event loop for each read, and 1.6 to 1.9% with the descriptor left
registered (three runs each, on a machine with varying load).

## Getting the associator under the limit

Single runs with quakes 40 s apart, in MiB. The first row is the earlier soak.

| After | Quakes | Resident at the end | Peak | Private | Ordinary node, idle |
|---|--:|--:|--:|--:|--:|
| No change | 30 | 72.2 | 74.2 | | 55.8 |
| A SQLite cache of 128 KiB; fixed allocator thresholds; hashing the roster in chunks; unmapping library code after import | 12 | 65.7 | 66.8 | 41.4 | 51.4 |
| Also unmapping read-only library data; one copy of a cell's records for its three aggregators | 30 | 61.6 | 62.2 | 41.3 | 46.2 |

- **Most of the gain is the unmapping: about 7 MiB in an associator and 8 in an ordinary node.** Those are clean pages, mostly of OpenSSL and of
  symbol tables, which the kernel could have reclaimed under pressure anyway. Without it an associator would peak near 69 MiB.
- The other changes reduced private memory. Sharing the records saved 1.6 MiB after four quakes.
- SQLite's default cache of 2 MiB filled with an associator's snapshots during a soak. Allocator fragmentation explains most of the
  remaining growth: the count of Python objects is nearly constant from the second quake.
- Plain `asyncio` without OpenSSL would save 6.5 MiB at import. It was not built, since `uvloop` and an HTTPS catalog both need it.
- `PYTHONMALLOC=malloc` used 0.8 MiB more. `-OO` saves 2.5 MiB, but costs 5 where its bytecode is not installed.

The unmapping was removed again. It freed nothing, and only moved pages out of the figure that the target is stated in. Without
it, an associator peaks at 69.4 MiB (seed 5302), and grows by 0.1 MiB over the last ten quakes.

## Packed records

`tracemalloc` found no large item in the 9 MiB that quakes add to an associator. The largest were 1.8 MiB for the records of each
cell's aggregators and about 2 MiB for 5,000 picks in the detector. Single runs of seed 5302, in MiB:

| After | Peak in quake 1 | In quake 3 | Peak of the run (quakes) |
|---|--:|--:|--:|
| No change | 64.4 | 67.3 | 69.4 (30, the earlier soak) |
| Records as one `bytes` object for each aggregator; picks without garbage collector headers, and expired every 2 s instead of 10 | 62.6 | 64.2 | 65.3 (7) |
| Neighbor distances on demand (0.47 by `tracemalloc`), uncached sensor indexes (0.3) and shared signed picks, with other work landing in between | 62.5 | 64.1 | 65.6 (20) |
| The same on Debian's Python | 61.9 | 63.6 | 65.2 (20) |

Two options would close the rest, and were rejected:

- Running without OpenSSL saves about 6 MiB only for a plain HTTP catalog, and the documentation recommends HTTPS.
- `-OO` needs its own bytecode of the standard library, which the service cannot write and a system upgrade invalidates.

## a49032f against cc72024

Single runs on one shared machine, with a Raspberry Shake. The last two ran at the same time.

| MiB, resident / private | Ordinary node, idle | Associator, idle | Associator after quake 1 | After quake 5 |
|---|--:|--:|--:|--:|
| a49032f, seed 6401 | 59.7 / 30.4 | 65.4 / 34.0 | 69.5 / 38.0 | 72.1 / 40.3 |
| a49032f, seed 6403 | 56.3 / 30.5 | 62.7 / 34.2 | | |
| cc72024, seed 6401 | 54.4 / 28.9 | 58.4 / 31.0 | 61.9 / 34.6 | 63.8 / 36.3 |

Private memory grew by 1.5 MiB in an ordinary node and by 3 to 4 MiB in an associator. The first run also had about 3 MiB more of mapped files,
for an unknown reason. Its associator peaked at 73.0 MiB in 30 quakes, against 67.2 in the earlier soak; with standard input (seed 6402), it reached
66.4 MiB in one quake. **An associator now misses 64 MiB in a single quake.** In quakes 2 to 5, an ordinary node wrote 311-578 kB to disk each
time, against 102-115 kB at cc72024.

With standard input (seed 6404, both at the same time), an idle ordinary node used 2.20% of a core against 1.75% at cc72024. The target is 2%.

## The cost of the fixes after release 0.2.0

`--idle-s 20 --quakes 1 --seed 6401` at 47aefc2 and 3cb8f68, alternately, three times each, on an idle 32-core machine. Medians after the quake:

| | Resident MiB | Private MiB | % of a core | Written kB |
|---|---|---|---|---|
| Ordinary node | 62.6, 63.4 | 30.7, 31.5 | 0.30, 0.40 | 115, 141 |
| Aggregator | 62.5, 63.9 | 31.2, 32.1 | 0.48, 0.60 | 119, 170 |
| Committee member | 63.5, 64.3 | 31.5, 32.4 | 0.83, 0.88 | 209, 305 |
| Associator | 70.9, 73.1 | 36.9, 39.1 | 6.91, 6.91 | 303, 350 |

The ordinary node's peak exceeded 64 MiB in one of the three later runs (64.2).

## The benchmark's method

The benchmark runs ten `quakemesh node` processes with default settings, and a catalog, on loopback.
Each node reads generated samples through its sensor input, installs a roster update, idles, and is then
observed for 40 s of each magnitude 6 quake under the district that covers the most nodes. All other members are scripted:
they acknowledge datagrams and send heartbeats and picks, but no amplitude updates or proposals, so the quake is lighter
than a real one. A run fails unless every siren sounds and the ordinary node's pick reaches the catalog.

## The limit for an associator

After ten quakes (seed 6401), an associator has 74.2 MiB resident and 44.5 private, and an ordinary node 62.5 and 34.8. The associator also has 2 MiB more of NumPy and OpenBLAS
resident, which its detector runs. So even a detector without any state would reach 64.5 MiB. Importing the node's modules adds 37.5 MiB: NumPy 12.3, `asyncio` with
OpenSSL 7.4 and msgspec 3.1. No import that a node could do without has over 0.4 MiB. The target therefore needs a node without NumPy or without OpenSSL, and remains missed.

A later profile found that `np.union1d` and `np.intersect1d` imported `numpy.ma` in an associator's first quake, which took 34 ms under the profiler, on the way to the first alarm. A test now forbids any import during a quake.
Without it, an associator has 68.4 MiB when idle and 72.7 after one quake, and an ordinary node 59.4 and 61.8 (seed 6401, one run).

Nor can the detector halve an associator's CPU time. In the first 3 s of an M6.5 among 2,000 nodes (`virtual_campaign.py` seed 800, without sockets), an associator used 380 to 490 ms. Receiving and storing 1,705 summaries took 42% of that,
agreeing on their records 12%, the shaking field 7% and the detector 30%. The detector ran only 18 fits and 7 updates of the source, and no function in it has over 3%. The cost follows the number of summaries.

## Release 0.3.0: every role misses 64 MiB

`--idle-s 60 --quakes 3` on Linux 7.3 and ext4, two benchmarks at a time on two cores. Resident / private MiB after the third quake, one run in each row:

| | Seed | Ordinary node | Associator |
|---|--:|--:|--:|
| 07bd3b8 | 39503 | 62.6 / 32.4 | 73.8 / 42.5 |
| Without the changes below | 39501 | 66.0 / 35.0 | 79.2 / 47.3 |
| With them, at the same time | 39501 | 65.5 / 34.6 | 77.5 / 46.3 |
| `a6bc298e` | 39503 | 65.2 / 34.6 | 76.9 / 46.2 |
| The same, with NumPy, uvloop and PyNaCl copied in writes of 4 KiB | 39503 | 62.2 / 34.6 | 74.4 / 45.8 |

**An ordinary node has 2.2 MiB more private memory than at 07bd3b8.** Imports explain 0.9 (651 modules instead of 586). The rest arises by the end of the roster update, and was not traced.
Its peak, which that update sets, rose from 64.1 to 68.1.

| What holds it | MiB |
|---|--:|
| Private, after the imports (12.5 of it unmarshalled from bytecode) | 30.2 |
| Live objects that a running ordinary node adds, by `tracemalloc` (topology 0.6) | 2.2 |
| The same in an associator: idle; in its second quake | 6.6; 10.8 |
| Mapped libraries: NumPy 7.0, Python 4.0, OpenBLAS 3.2, OpenSSL 3.2, and smaller ones | 28 |
| The mapped part of the roster | 1.7 to 2.7 |

No line of an associator holds over 0.7 MiB. The resident figure errs in both directions:

- **About 3 MiB of it depends on how the libraries were written to disk** (the last row above). Probably large writes make large folios in the page cache, of which a fault maps more.
  That would also explain the earlier runs with 3 MiB more "for an unknown reason". Copying the files frees nothing, so it is no remedy.
- The roster is a `memfd` of 6.1 MiB, all of which takes memory, mapped or not. Unmapping more of it would lower only the figure.

| Change | Gain by itself |
|---|---|
| `Path` instead of `importlib.resources`, which loads `zipfile`, for the amplitude model | 0.3 MiB in every role, measured after the imports |
| No `np.setdiff1d` when an associator adopts a roster. It imported `numpy.ma`, also in the middle of a quake. | About 0.6 MiB, by `tracemalloc` |
| A kept detector switches to the new roster's station table | The old roster's 6.1 MiB, by its size. Only 0.5 of that was mapped. |

### What was not kept

- **An import hook that drops docstrings saved 1.9 MiB,** for 50 ms at start-up. A later `import numpy.ma` then raised an exception, because it edits NumPy's docstrings. With dependencies that are not pinned,
  any library could stop a node that way.
- `-X no_debug_ranges` saved under 0.2 MiB, and `-OO` 2.7 MiB, with the drawbacks above.
