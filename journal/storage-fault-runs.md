# The reconnect storm with node disks, and combined storage faults

## The storm

All nine storms with node disks had once timed out ([catalog-scale](catalog-scale.md)), and the repaired code had run only without disks, on SQLite.
`python -m benchmarks.catalog_storm --kill-count 2 --seed S [--postgresql]` ran at df23edd with 8,000 real pick logs, 120,000 picks and two
SIGKILLs. The catalog and its database had one core and the nodes another, on a shared machine with a load of 31 to 126 on 32 cores.

| Seed | SQLite | PostgreSQL |
|---|--:|--:|
| 8201 | 33.9 s | 42.8 s |
| 8202 | 32.9 s | 42.5 s |
| 8203 | 32.2 s | 38.0 s |

These were all the runs. Each had every pick once, within the target of 60 s. The catalog on two cores was not run.

## Combined faults

`tests/catalog/test_storage_faults.py` runs six real pick logs and forwarders against a catalog process, for eight rounds of about a second.

| Target | Faults, in random order |
|---|---|
| Each node, in each round | None, a full tmpfs, a damaged database header with a restart, an I/O error before or after the write, or a hung call |
| The catalog | A backup, two restores, SIGKILL, SIGSTOP, a writer that hangs with the lock, and a full tmpfs (SQLite) or a read-only database (PostgreSQL) |

The I/O errors and hangs are injected around the log's calls, not by a device, and are shorter than the 5 s after which a node reports its disk.
CI runs one seed. With `QUAKEMESH_STORAGE_SEEDS=100:120`, all 20 runs on each database found each of their 546 saved picks once, and no conflict.
