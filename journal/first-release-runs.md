# The runs of release 0.1.0

The fault campaigns and latency runs behind the first release's documents, with their commits and seeds. The mesh and the detector
have been rebuilt since, so these are the figures to beat, and the failures are the ones to look for again.

## Real processes

```sh
uv run python benchmarks/fault_campaign.py --seed 76179 --jobs 8     # 18 minutes; --only REGEX selects cases
```

To use N machines, give each `--shard-count N --shard-index I`. Then pass their output directories as arguments, which
prints the combined tables. A case without exactly one report counts as failed.

Each of 149 [cases](details/campaigns.md#real-processes) ran once at `0ea4168`, mostly with 100 node processes citywide, eight at a time on 26 cores. A run
counts below if it exercised the check.

| Promise | Faults tried | Runs | Result |
|---|---|--:|---|
| 1. Durable | All, including SIGKILL during a write; wiped, old, corrupt, slow, full, failed and hung disks; wrong clocks; a storm with the catalog killed | 149 | Held for 264,410 saved picks, except those on a disk destroyed before their upload |
| 2. Quorum | Failed role holders, partitions, wrong clocks, stalled sensors, aftershocks | 140 | Held for 746 alert versions |
| 3. Timely | Every role killed or paused, up to the whole committee; partitions; storms; weak boards; aftershocks; old picks with clock steps | 135 | Held for 174 qualifying picks; the slowest took 1.32 s. No warning on a stale pick |
| 4. One event | Committee failures, 45 s pauses, partitions and their healing, cancellations during merges | 140 | **Broken once**: a cancelled quake's second ID warned again as a partition healed (repaired in `644b146`). Every ID found its event in the catalog, and the slowest of 17 merges took 2.8 s |
| 5. Refusal | Three nodes, one school or two sites cut off; the whole network in fragments | 13 | Held |
| No missed quake | As for promise 3 | 135 | Held for 160 quakes |
| No false alert | As for promise 2, with household noise and bursts | 140 | Held |
| One siren | Restarts, failing disks, partitions, the loss of the whole committee | 38 | Held for 5,678 warnings. A node may sound again if its disk was destroyed, or it was killed as it sounded |

Latencies are median / worst (number of quakes).

| Faults | Runs | Passed | Qualifying pick to alert, s | Healing to last merge, s | Healing to catalog merge, s |
|---|--:|--:|--:|--:|--:|
| built-in | 8 | 8 | 0.59 / 1.30 (6) | 0.69 / 0.69 (1) | 2.56 / 2.56 (1) |
| aggregator-3 | 9 | 9 | 0.60 / 0.80 (9) |  |  |
| associator-3 | 9 | 9 | 0.62 / 0.92 (9) |  |  |
| committee-1 | 12 | 12 | 0.55 / 0.83 (12) |  |  |
| committee-2 | 12 | 12 | 0.49 / 0.73 (12) |  |  |
| committee-3 | 12 | 12 | 0.65 / 1.32 (12) | 0.80 / 0.80 (1) | 1.43 / 1.43 (1) |
| committee-5 | 12 | 12 | 0.61 / 1.19 (12) | 0.36 / 0.55 (2) | 1.83 / 3.13 (2) |
| gateway | 2 | 2 | 0.45 / 0.60 (2) |  |  |
| partition | 7 | 7 | 0.80 / 1.17 (7) | 0.36 / 0.55 (7) | 1.70 / 2.87 (7) |
| no-quorum | 6 | 6 | 0.56 / 0.64 (6) |  |  |
| districts | 4 | 4 | 0.43 / 0.82 (4) | 0.25 / 1.08 (2) | 1.60 / 1.74 (2) |
| links | 3 | 3 | 0.82 / 0.99 (3) |  |  |
| pick-age | 8 | 8 |  |  |  |
| clock | 8 | 8 | 0.56 / 0.93 (8) |  |  |
| oldest-pick | 3 | 3 |  |  |  |
| failing-disk | 8 | 8 | 0.55 / 1.01 (16) |  |  |
| sensor | 2 | 2 | 0.52 / 0.54 (2) |  |  |
| weak-boards | 3 | 3 | 0.98 / 1.31 (3) | 1.40 / 1.40 (1) | 2.53 / 2.53 (1) |
| disk | 11 | 11 | 0.52 / 0.77 (22) |  |  |
| storm | 2 | 2 | 0.46 / 0.56 (2) |  |  |
| backlog | 1 | 1 |  |  |  |
| late-picks | 1 | 1 | 0.26 / 0.26 (1) |  |  |
| aftershock | 2 | 2 | 0.42 / 0.48 (2) |  |  |
| cancellation | 4 | 3 | 0.49 / 0.65 (8) | 0.37 / 2.76 (3) | 0.50 / 2.07 (3) |

At `62ce49a`, the 120,000 backlog picks were catalogued in 17 s, and in 25 s with the catalog killed on the way.

## Virtual time

```sh
uv run python benchmarks/virtual_campaign.py 4000000 10000     # first seed and count; about 10 core-seconds a seed
```

To use several machines, give each a part of the range and `--output FILE`. The whole range with `--results FILE...` then prints
the combined table. A seed without exactly one result counts as failed.

The real picker and mesh run on 30 to 400 nodes, with no pick log, catalog or CPU time. A seed draws one or two kinds of fault
around a quake, on links with up to 5% loss, duplication and reordering, and reproduces its run exactly. **9,992 of 10,000 passed.**
Each seed ran once: 2,403 at `bc44b1c`, 3,627 at `27dd21b`, 1,959 at `13e8f97` and 2,011 at `61a96df`.

| Fault | Runs | Failed | Qualifying pick to alert, s: median / p99 (count) |
|---|--:|--:|--:|
| Crash of role holders | 2,566 | 1 | 0.45 / 1.01 (3,087) |
| Pause of role holders | 2,566 | 0 | 0.43 / 0.97 (3,110) |
| Geographic partition | 2,004 | 6 | 0.36 / 1.01 (4,289) |
| Provider partition | 1,921 | 5 | 0.36 / 0.93 (4,077) |
| One-way or flapping links | 1,991 | 1 | 0.43 / 0.95 (2,414) |
| Clock step | 1,341 | 0 | 0.41 / 0.89 (1,633) |
| Roster version skew | 1,373 | 1 | 0.41 / 0.94 (1,656) |
| Damage and an aftershock | 697 | 1 | 0.35 / 0.91 (1,534) |
| All | 10,000 | 8 | 0.40 / 0.95 (14,600) |

No run had an alert without a quorum or a version regression. From healing to the
last merge took a median of 0.2 s, a p99 of 15 s and at worst 47 s (1,964 quakes).

| Failure | Seeds | Today |
|---|---|---|
| Two IDs in one partition, while a revocation spread | 4000911 | Passes |
| A second ID and warning, from two simultaneous bursts in the coda | 4006101, 4006709, 4009680 | Pass |
| An alert after 1.52 to 2.33 s | 4003823, 4004907, 4008984 | Pass |
| An alert after 3.3 s in a fragment of seven nodes, whose three weakly shaken sites resemble a burst | 4009814 | **Fails** |

CI runs the other 357 recorded seeds that have failed any campaign (`0 0 --seed-file tests/mesh/regression_seeds.txt`); 4009814 is in `failing_seeds.txt`.
The repairs were made on those seeds, and some pass narrowly: with other link delays, 80761 was late 5 times in 16, and 4003823 twice in 4.

An alert counts as true if the quake caused three of its four to six picks. The campaign also prints how many runs had a true alert
with two or more picks of noise among the first four; 6 of the 10,000 had one.

## Separate machines

One run had 600 nodes on 20 machines of 2 cores, with a 1,500-byte MTU:

```sh
quakemesh simulate examples/separate-hosts.toml --nodes 600 --seed 31001 --hosts ...    # on each host
```

[Several hosts](../docs/simulation.md#several-hosts) has the other options. A quake arrives every 45 s from 25 s on. The faults are
applied to whole machines from outside, and a power loss drops unsynced writes.

| Seconds | Fault | Qualifying pick to alert, s |
|---|---|--:|
| 26-32 | Power loss of three hosts as they write their picks | 0.41 |
| 67-95 | Four hosts, one with a gateway, cut off 3 s before a quake | 0.59 |
| 112-157 | The hosts of the leader and of an associator paused | 0.44 |
| 163-169 | Power loss of the catalog's host, 3 s after a quake | 0.45 |
| 200-214 | Power loss of three committee members' hosts together | 0.44 |
| 225-272 | Two halves partitioned; at 251 s, power loss of one host in each | 0.52 |
| 298-306 | Power loss of all 20 hosts, 3 s after a quake | 0.42 |

**Every check passed.** All 5,409 saved picks were catalogued once, both sides of each partition alerted, and their IDs were
merged within 1.5 s of healing. No side lacked a quorum, so promise 5 was not exercised.

## Saturated cores

Failover starts roles on more nodes than it needs, and timeouts grow under load. Where simulated nodes share cores, that
takes seconds. With 100 nodes on 2 busy cores and a random 30% cut off one second before the P-wave, the slower side alerted
after 2.1 to 9.7 s (6 runs at `12767a1`). When batch jobs shared the cores of the real-process campaign, 8 of 145 cases were late (`4eee92d`).

## Latency

Each node had its own socket, key, log and 100 Hz picker, and a quake came every 25 s. The dense 1,000-node figures are from commit `d2ce8c1`, and
the others from `a52e0dd`, on Debian's Python 3.11, with seeds not used for tuning. **Every run passed every check.** `baseline` is commit `c0a36f5`.

| Nodes | Site delays | Quakes | p50 / p99 / worst, s | Target, s | Floor, s | Ratio to the floor, p50 / worst | `baseline`, p50 / worst, s (quakes) |
|---|---|--:|---|---|--:|---|---|
| 1,000 at city density | none | 100 | 0.37 / 0.63 / 0.63 | p50 0.4, p99 0.7 | 0.26 | **1.47** / 2.7 | 0.36 / 0.54 (8) |
| | 0.2 s | 100 | 0.61 / 0.995 / 1.15 | p99 1.0 | 0.54 | 1.13 / 2.1 | 0.80 / 0.94 (8) |
| 1,000 citywide | none | 100 | 0.51 / 0.76 / 0.90 | p99 1.5 | 0.42 | 1.15 / 1.7 | 0.61 / 0.92 (8) |
| | 0.2 s | 100 | 0.75 / 1.11 / 1.11 | p99 2.0 | 0.68 | 1.09 / 1.5 | 1.05 / missed (8) |
| 38,000 | 0.2 s | 6 | 0.51 / not measured / 0.69 | p99 1.0 | 0.48 | 1.09 / 1.2 | 0.91 / 1.20 (15 others) |

| Nodes | Site delays | Qualifying pick to alert, p50 / p99 / worst, s | Target, s | Residents warned before the S-wave, p50 / worst quake | The same after 1 s of fan-out |
|---|---|---|---|---|---|
| 1,000 at city density | none | 0.36 / **0.63** / 0.64 | p99 0.5 (**missed**) | 100% / 100% | 56% / 0% |
| | 0.2 s | 0.47 / 0.84 / 1.07 | p99 0.9 | 100% / 79% | 72% / 3% |
| 1,000 citywide | none | 0.43 / 0.67 / 0.77 | | 100% / 99% | 96% / 87% |
| | 0.2 s | 0.53 / 0.83 / 0.85 | | 100% / 98% | 97% / 88% |
| 38,000 | 0.2 s | 0.40 / not measured / 0.48 | p99 0.9 | 100% / 100% | 100% / 97% |

Residents are assumed to be distributed like the nodes, so in the dense 1,000-node network they all live near the epicenter.

**Without site delays, the bottleneck is the associators' queue and the wait for a second proposal.** Nearly all nodes pick within 0.3 s, and their processes
compete with the associators for the cores. The result depends on that load: with four networks on the machine instead of two, `a52e0dd` took 0.44 / 0.84 s.

**At 38,000 nodes there is no p99 yet.** An earlier commit [collapsed](city-runs.md#the-full-run) during 50 quakes on saturated
machines. The causes that were found are repaired, but six quakes do not show that nothing builds up.

```sh
./run quakemesh simulate examples/many-quakes.toml --nodes 1000 --layout district --site-delay 0.2 --seed 6212 --output run
./run python -m benchmarks.latency run                    # stages, floor and residents
./run quakemesh simulate examples/many-quakes.toml --duration 165 --nodes 38000 --seed 9202 --site-delay 0.2 \
    --nodes-per-process 45 --block-ms 20 --settle 45 --hosts ...        # on each host; see simulation.md
./run quakemesh check hosts/*/run --output combined
```

The 1,000-node networks had a process for each node. The two dense ones shared 32 cores, with their first quakes at 20 and 32 s; the citywide ones shared
them with two more. Each ran four times, alternating with `baseline`. The seed is 62 (citywide: 51), the run's number and the row's. The 38,000 nodes had 31 machines of 8 cores, on which role
holders had smaller processes. In all runs they had a higher priority than other nodes.

## Where the time goes

The *floor* is the time at which the same rule confirms the same picks in any district, plus five link delays of 15 ms. The
rule gets each pick and amplitude update at the sample that completes it, runs every 10 ms at no cost, knows who is
offline, and remembers no earlier quake. The aim is a ratio of at most 1.25.

Like the floor, the ratio and the residents above, each figure is the median of the runs' medians, so the rows need not add up.

| Stage, s | 1,000 dense, no site delays | 1,000 dense, site delays | 38,000, site delays | In the floor |
|---|--:|--:|--:|--:|
| Wave travel until the rule confirms | 0.080 | 0.342 | 0.310 | all |
| Trigger | 0.101 | 0.111 | 0.095 | all |
| Sample block of 20 ms (derived) | 0.005 | 0.005 | 0.005 | 0 |
| Node: wait for a core, pick, sign | 0.006 | 0.005 | 0.002 | 0 |
| Link to the aggregators | 0.018 | 0.016 | 0.019 | 0.015 |
| Aggregator | 0.024 | 0.009 | 0.002 | 0 |
| Link to the associators, and their queue | 0.046 | 0.020 | 0.017 | 0.015 |
| Association (the remainder until the first proposal) | 0.000 | 0.026 | 0.001 | 0 |
| Second proposal, link to the leader | 0.050 | 0.028 | 0.024 | 0.015 |
| Votes, until the first certificate | 0.035 | 0.032 | 0.030 | 0.030 |
| Until a gateway has it | 0.000 | 0.000 | 0.002 | 0 |
| Gateway to subscriber, without a link delay | 0.002 | 0.002 | 0.002 | 0 |

A pick is sent while it is written, so the fsync is not on this path. At 38,000 nodes, saving took 0.08 s (p99 4.6 s) on the shared disks and cores.

## Storms

One run each, at commit `0295de2`, with 38,000 nodes on 62 machines of 8 cores and without site delays. Both passed every check.

| Scenario | Load | First P to subscriber, s | Peak picks/s | Backlog catalogued, s (target 60) |
|---|---|--:|--:|--:|
| `examples/city-reconnect.toml` | 8,000 nodes return 2 s before a quake, and the catalog is killed | 0.38 | | **101** (98% by 60; some nodes were in a Wi-Fi dropout) |
| | A deep M6.5 under the center | 0.36 | 22,800 | |
| `examples/city-storm.toml` | 8,000 nodes return, then an M6.5, with the leader and one associator of each district killed | 1.16 (`baseline` 13.3) | 12,400 | 47 |

At `bf96ce9`, a tenth of the last scenario on 32 cores (`--nodes 3800 --layout district --site-delay 0.2`, 800 returning) passed every check in three runs:
0.64 to 0.80 s to the subscriber, and 43 to 46 s for the backlog.

## Load as the city grows

The real mesh in virtual time, at commit `7d57c1d` and 27 nodes per km². The input is generated picks: 15 s of noise, then
the first 7 s of an M5 under the center, in which its P-wave travels 40 km. Each size ran once, and issued one event ID.
Traffic counts both directions.

```sh
./run python -m benchmarks.city_growth --nodes 380000 --seed 5101     # 32 minutes on 4 cores, 30 GiB
```

| Nodes | 3,800 | 38,000 | 380,000 |
|---|--:|--:|--:|
| First P to the first / 99% of the warned nodes, s (computation takes no time) | 0.28 / 0.32 | 0.27 / 0.33 | 0.30 / 0.36 |
| **Busiest second of the busiest node** | | | |
| Associator: datagrams | 3,332 | 2,877 | 3,507 |
| Associator: kB | 1,230 | 910 | 1,353 |
| Associator: % of a core | 31 | 30 | 37 |
| Committee member: datagrams | 348 | 852 | 618 |
| Committee member: kB | 135 | 283 | 162 |
| Any node: datagrams | 3,788 | 4,154 | 5,503 |
| Any node: % of a core | 31 | 30 | 39 |
| **Idle, datagrams/s, median / busiest** | | | |
| Ordinary node | 0.5 / 78 | 0.5 / 382 | 0.5 / 512 |
| Aggregator | 7.8 / 98 | 8.2 / 288 | 8.3 / 755 |
| Associator | 135 / 213 | 117 / 616 | 115 / 880 |
| Committee member | 75 / 81 | 104 / 110 | 239 / 241 |

A hundred times the nodes raise the busiest node's peak by a factor of 1.5 in datagrams, 1.1 in bytes and 1.2 in CPU time.
At that commit the idle load **was not flat**. At `31afeaa` (seed 5331), a committee member has 74 and 82 datagrams/s at the two smaller sizes,
and the busiest node 134 and 151, or 1,450 and 1,845 in its busiest second. At `12767a1` (seed 6401), the largest size has 179, 356 and 5,775, so **a flat peak is missed** by a factor of three. That peak is an aggregator's, and its cause was not traced. The counts
include the datagrams that a node sends in vain during a Wi-Fi dropout.

## Weak boards

At city density, with 0.2 s site delays, 5 of 6 runs kept promise 3, in 0.69 to 1.20 s (`--nodes 3800 --layout district --site-delay 0.2
--nodes-per-process 20`, seeds 6301 to 6303, 6312 and 6313, commit `bf96ce9`, 32 cores). **Seed 26 took 1.68 s.** It has a burst just before the quake,
and [the associator's CPU time](weak-boards.md) is then the limit.
