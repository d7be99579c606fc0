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

## What remains

An associator grows by 15 to 19 MiB in a large quake. `tracemalloc` attributes about half to the observations and
signed picks that it keeps separately for each of a cell's three aggregators. Sharing equal ones would save an
estimated 6 MiB, which does not reach 64 MiB and adds comparisons to the alert's path. It was not built.

## Standard input

At 50 reads a second, an idle node used 3.1% of a core with a thread handoff for each read (one run), 2.1 to 2.6%
when it registered the descriptor with the event loop for each read, and 1.6 to 1.9% with the descriptor left
registered (three runs each, on a machine with varying load).
