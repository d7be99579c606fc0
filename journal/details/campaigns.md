# Fault campaigns: cases and results

The manual had these rules and figures until it was shortened for 0.3.0. They describe commit `b150ec3b` or, where stated, an earlier one, and are not kept current.

## Results

The first three rows are fresh seeds on one commit, in virtual time. The promise is an alert within 1.5 s of its qualifying pick, and a warning within 2 s of the alert.

| Campaign | Arguments | Passed | Qualifying pick to alert, s: p50 / p99 / max (samples) | Failures |
|---|---|---|---|---|
| One or two faults | `96000000 72` | 72 of 72 | 0.34 / 0.79 / 0.82 (105) | |
| Three or four faults | `3100000000 74` | 73 of 74 | 0.32 / 0.85 / 0.98 (150) | In 3100000065, two partitions and a clock step gave one quake a second ID, which warned receivers twice. |
| Home links, up to two faults | `5000002000 76` | **68 of 76** | 0.63 / 2.91 / 2.91 (97) | Five had a late alert, and three only late warnings or alarms. Six of the eight had a partition. None had a false, missed or duplicate alert. |
| `disaster` on home links, 40 to 200 nodes | The even seeds from 6000000000 to 6000000022 | 12 of 12 | At most 1.29 | These seeds are not fresh, and ran before three later repairs of failover. |
| `disaster`, real processes | 3,800 nodes, seed 8202, 63 nodes a core | **No** | | Three nodes were not warned, and 187 warnings and 261 alarms were late. |

`tests/mesh/failing_seeds.txt` lists the recorded seeds that still fail. **The campaigns of operations and of real processes have not run with protocol 2.** The journal has their
earlier results, which include failures.

## Operations

```sh
sudo ./run python -m benchmarks operations --seed 100 --jobs 7 --previous-executable OLD/.venv/bin/quakemesh
```

It needs root, `unshare`, `ip`, `nft` and `faketime`. Each of the 18 trials takes up to 10 minutes in its own network
namespace. Allow four to five cores for each job: a trial averages 1.7, and its nodes all work at once during a quake. `--only REGEX` selects cases, `--mixed N` sets the number of mixed trials, and `--executable` tests another installation.

A trial follows deploy.md: it creates a network, enrolls two gateways and the nodes by code, and runs `quakemesh subscribe` on each gateway.
The nodes lie in a circle 15 km wide. Each reads generated samples with city noise from standard input, has a siren command, and polls for the
roster every 5 s. A quake of M4.1 to M4.4 occurs every 9 s (`--quake-interval`), which makes 50 in a mixed trial. The kernel drops 1% of the
datagrams and adds no delay. A member is kept on an old roster by cutting it off from the catalog.

| Case | While the quakes continue |
|---|---|
| `mixed` | Operations in random order: enroll, register, replace, move, set an address, revoke, quarantine, change settings, rotate the key, reset the committee, restore the registry or the catalog, archive, change operators, export, drill, cancel, explain, restart. Each runs under a random fault: killed or paused nodes or gateways, a partition, or old rosters. |
| `orders-without-committee` | Drills and cancellations while the whole committee is dead, or its majority is cut off |
| `upgrade` | From the previous protocol version: the server, and then all other machines at once, with picks waiting on the nodes |
| `long-partition` | Half of the nodes and a gateway are cut off for 6 minutes. |
| `reset-healthy-committee`, `reset-lost-committee` | A reset that gateways or nodes download first; or one after three members are lost and revoked |
| `enroll-before-switch`, `restart-before-switch` | Five nodes join before the others have their roster; or all nodes restart before the gateways have it |
| `move-witness` | The node nearest to the epicenters is moved about 20 km, and only the catalog has that roster. |
| `restore-after-revocation` | Backup, two quakes, a committee member replaced, the leader revoked, restore |
| `shadow-mode` | Shadow mode, a drill, the go-live report, live mode |
| `smoke` | One enrollment and two crashes. The tests run this case. |

The record consists of the commands' results, the subscribers' output, the nodes' logs and sirens, each pick log as it was before every kill,
and the catalog's API. Besides the checker's verdicts, a trial fails on these:

| Failure | The promise that it breaks |
|---|---|
| `failed_command`, `failed_process` | Every documented step exits 0. No service exits or logs an exception. |
| `old_roster` | Every member switches to the published roster without a restart. |
| `excluded_evidence` | A quarantined or revoked node's picks do not count once the roster has spread. |
| `missed_drill`, `missed_cancellation` | A drill reaches every siren and subscriber, labelled. A cancellation reaches the subscribers who were warned. |
| `missing_version`, `unverified_record` | The catalog stores every version that anyone received, and verifies every upload except a revoked node's snapshots. |
| `unlogged_pick` | A log has as many picks as its node counted, and no gap in the sequence numbers of one boot. |
| `public_evidence` | Streams and the public event list name no node. |
| `shadow_warning` | In shadow mode a quake is catalogued, and warns nobody. |

Until a roster has had 12.5 s to spread without a partition or an outage of the catalog, or every member has it, the picks of a node that it adds, moves or releases need not qualify, and a new node need not
be warned. A seed fixes the positions, quakes, operations and faults, but not the keys, which decide the roles. To study a failure, read
`report.json` and `trial.log` in the trial's directory, beside each machine's files. The log shows how long members waited for a core in each quake.

## Real processes

```sh
./run python -m benchmarks fault_campaign --seed 100 --jobs 8     # 18 minutes; --only REGEX selects cases
```

Give it at least six cores. On fewer, ordinary nodes run at the lowest priority, and their sirens are late.
To use N machines, give each `--shard-count N --shard-index I`. Then pass their output directories as arguments, which
prints the combined tables. A case without exactly one report counts as failed.

| Family | Faults |
|---|---|
| `built-in` | The built-in scenarios |
| `aggregator-3`, `associator-3` | All three replicas in every cell or district are killed, or paused for 1 s or 45 s: just before the P-wave, 1 s after it, or at their first message |
| `committee-1`, `-2`, `-3`, `-5` | The same for that many members, both one after another at their votes and all at once; the leader also at its first announcement |
| `gateway` | One of the two gateways is killed, or paused for 45 s, 0.3 s after the first P |
| `partition` | The west, one provider's 35% of the nodes, or 12 nodes without a role, cut off a minute before the quake or as it arrives; also with the catalog killed at the healing |
| `districts` | Three or more districts, with all associators killed, three committee members paused, or a partition of either kind |
| `no-quorum` | Three nodes, one school or two sites, cut off a minute before the quake or as it arrives |
| `pick-age` | The network is fragmented or paused until the first picks are 29 s or 31 s old, also with clock steps |
| `oldest-pick` | Only four sensors work, all of which trigger. Three of their picks are held until the first is 29 s old (must alert) or 30.3 s old (must not, also with a fast clock) |
| `failing-disk` | Every disk is slow (5 s), full, failed or hung during a quake and recovers before the next; also with half of the nodes restarted meanwhile |
| `sensor` | Half of the sensors stall 3 s after a quake, or all of them 16 s after it |
| `weak-boards` | Every node is weak: with no fault, with the leader killed, and in a fresh partition |
| `backlog` | Every node is offline until a minute after a quake, which must become one catalog event and no alert |
| `late-picks` | Most nodes are offline until then. The others alert, and the catalog must refine that event with the late picks |
| `clock` | A fifth of the nodes, or one holder of each role, is an hour fast or slow |
| `disk` | Half of the nodes restart between two quakes on an intact, wiped, old or corrupt disk, before or after uploading, or are killed as they write a pick; a wiped disk with a wrong clock; three wiped committee members |
| `storm` | 120,000 backlog picks from 20 nodes during a quake, also with the catalog killed |
| `aftershock` | An M5 quake cuts off the nearest third of the nodes, and another follows after 12 s or 30 s |
| `links` | 5% loss and 1 Mbit/s uplinks; two associators or committee members offline for half of every 0.7 s |
| `cancellation` | An operator cancels during updates, in a partition, during the merge or after it; a second quake then has the same hypocenter |

Every node runs a siren command. A case also fails if a verdict that it should exercise checked nothing.

**The four `failing-disk` cases with a restart fail** with `repeated_siren`, and pass every other check (`--nodes 40 --only failing-disk`). A node that cannot record its alarm
restarts in the state of one that never sounded, and silence would be the worse error.

### Weak boards

`quakemesh simulate weak-boards` limits every role holder to a tenth of a core, with 200 ms fsyncs, 1 Mbit/s uplinks and 5%
loss. Any scenario on real processes can have such tables:

```toml
[[boards]]            # takes a fault's selection and time fields; all nodes for the whole run by default
role = "associator"   # or node_indexes = [3, 17], as in a fault
cpu_cores = 0.1
fsync_ms = 200
# disk = "full"       # writes fail; "failed": reads too; "hung": both block
# sensor = "stalled"  # no samples
```

Each CPU second of the node lasts 1 / `cpu_cores` seconds, and idle time earns no burst at full speed. Disk faults apply to
every file of the node but its key. The checker excuses nothing for a board.

### Separate machines

SIGKILL keeps unsynced writes, so a power loss needs whole machines. Run `examples/separate-hosts.toml` on
several hosts, cut their power or links from outside, and give those times to `quakemesh check --faults`.

The measured run had two partitions and a pause of the leader's machine. It cut the power of five ordinary machines, the catalog's, those of three committee members, and
finally of all 20, 3 s after a quake.
