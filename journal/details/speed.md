# Timings of earlier commits

The manual had these rules and figures until it was shortened for 0.3.0. They describe commit `b150ec3b` or, where stated, an earlier one, and are not kept current.

## The first alert

**The figures from here on are those of release 0.1.0.** They need up to 500 cores, and have not been measured again with the present mesh and detector.

```sh
./run quakemesh simulate examples/many-quakes.toml --nodes 1000 --layout district --site-delay 0.2 --output run
./run python -m benchmarks latency run      # stages and floor
```

Each node has its own socket, key, log and 100 Hz picker. Links have a 30 ms round trip, 10 ms jitter, 1% loss and Wi-Fi dropouts, and clocks
have 30 ms jitter. Each row has 100 quakes of M4 or more. The 1,000-node networks shared 32 cores, and the largest ran on several hosts.

| Nodes | Site delays | First P to first subscriber, p50 / p99, s | Target, s | Floor, s | Qualifying pick to alert, p50 / p99, s | Target, s |
|---|---|---|---|--:|---|---|
| 1,000 at city density | none | 0.37 / 0.63 | 0.4 / 0.7 | 0.26 | 0.36 / **0.63** | p99 0.5 |
| | 0.2 s | 0.61 / 0.995 | p99 1.0 | 0.54 | 0.47 / 0.84 | p99 0.9 |
| 1,000 citywide | none | 0.51 / 0.76 | p99 1.5 | 0.42 | 0.43 / 0.67 | |
| | 0.2 s | 0.75 / 1.11 | p99 2.0 | 0.68 | 0.53 / 0.83 | |
| 38,000 | 0.2 s | 0.65 / **1.05** | p99 1.0 | 0.48 (6 quakes) | | |

The 1,000-node runs passed every check. The 38,000-node run, on 288 cores at 88% load, **failed two**: up to 300 nodes a quake were not warned, and 3,444 of
5.3 million picks were not catalogued in time. Some of its nodes ran 19 minutes behind their samples.

### Where the time goes

The *floor* is the time at which the same rule confirms the same picks in any district, plus five link delays of 15 ms. The rule gets each
pick at the sample that completes it, runs every 10 ms at no cost, and knows who is offline. Each figure is a median, so the rows need not add up. The last run
had six quakes.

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

A pick is sent while it is written, so the fsync is not on this path.

## Load as the city grows

```sh
./run python -m benchmarks city_growth --nodes 380000     # 27 minutes on 5 cores, 30 GiB
```

These figures are of an earlier release. The real mesh ran in virtual time, at 27 nodes per km². The input is generated picks: 15 s of noise, then the first 7 s of an M5 under the center.
Each size ran once. Traffic counts both directions.

| Datagrams a second | 3,800 nodes | 38,000 | 380,000 |
|---|--:|--:|--:|
| Median committee member, idle | 45 | 113 | 167 |
| Busiest node, idle | 86 | 376 | 403 |
| Busiest second of any node | 1,580 | 1,445 | 1,660 |

The target is that the busiest second at 380,000 nodes stays within 1.5 times that at 38,000. It is 1.15 times in datagrams and in CPU time,
and 1.18 times in bytes. The idle load of the upper roles does grow with the city.

## One core's share of the city

Four gateways, each a failure domain, share one core. They serve 32,800 simulated pages, each with two TLS streams, through a router in another network
namespace. The benchmark plays the versions of a recorded quake, and exits 1 unless exactly the pages in the signed area are alarmed. It needs root, `tc` and `nft`.

```sh
./run python -m benchmarks fanout record large.json --magnitude 6.5 --seed 1
sudo taskset -c 1-3 ./run python -m benchmarks fanout sequence large.json --server-core 0 \
    --stage lossless --stage bottleneck --stage lossy --stage paused --stage killed    # 5 minutes
```

A delay runs from just before the first version that alarms a page is signed, to the page's alarm. It includes the hop to a chained gateway, but no propagation delay.
The ranges cover four runs with default settings, on a busy 2.8 GHz Xeon virtual machine whose cores varied in speed by half. The quakes had M6 to M7 and 6 to 8 versions. No alarm was missed.

| Path | Quakes | p50, s | p99, s |
|---|--:|--:|--:|
| Lossless | 8 | 0.32-0.53 | 0.56-0.93 |
| 150 Mbit/s, with a queue of 30 ms | 8 | 0.27-0.57 | 0.53-0.97 |
| That, and 1% random loss each way | 3 | 0.32-0.64 | 0.63-**1.11** |
| 150 Mbit/s; one domain falls silent at the first version | 4 | 0.30-0.59 | 0.62-**1.18** |
| 150 Mbit/s; one domain is killed then | 4 | 0.28-0.76 | 0.57-**1.38** |
| Half of that link (`--bottleneck-mbit-s 75`; one run) | 3 | 0.83-1.18 | 1.34-1.50 |

In the last row, the dying process closes its sockets on the same core. A page that is not alarmed had its notice within 4.6 s, and every page had the last version within 10 s of it.

| Besides an idle gateway's heartbeats | Large quake | M3 |
|---|--:|--:|
| Writes for each page | 1.8-2.4 | 0.0-0.2 |
| CPU seconds of all four gateways | 1.1-4.0 | At most 1.0 |
| CPU seconds of nats-server 2.9.10, which carries every version (`--stage nats`) | 10.6-21.0 | 3.7-11.5 |

### The limits

| One alarm for each of 32,800 pages | Rate | Time |
|---|--:|--:|
| The core, at about 20 µs for a write and its acknowledgement | 50,000 writes/s | 0.66 s |
| 150 Mbit/s, with packets of 336 to 411 bytes (one to five zones) | 46,000-56,000 packets/s | 0.59-0.72 s |

Early versions alarm some pages before the last begins, so the p99 can be below these times. A shorter delay needs more cores and a faster link: 2.1 million residents need 64 cores and 10 Gbit/s.
Pacing can stretch a pass to 3 s if round trips grow at the quake. A path with under a quarter of this rate loses packets, and can miss alarms.

## One write, against a broker

Each server had 9,000 TLS subscribers over loopback, and the same core of that machine. nats-server is Debian 12's build, not tuned, and sent the same alert. `kernel` is a bare loop that writes as many bytes
without encrypting them, and so is the limit for any server.

```sh
taskset -c 1 ./run python -m benchmarks fanout local quakemesh nats kernel --tls --server-cores 0 --count 9000 --rounds 5 --interval-s 1
```

| Range of 3 runs, each the median of 5 alerts | quakemesh | nats-server 2.9.10 | kernel |
|---|--:|--:|--:|
| Deliveries per CPU second | 53,000-56,000 | 47,000-56,000 | 129,000-180,000 |
| Handshakes per CPU second, with a P-256 key share | 1,070-1,460 | 1,400-1,780 | |
| KiB of RSS per stream | 20 | 35 | |

The gateway delivers 1.0 to 1.2 times as fast as nats-server. **The aim of twice as fast is not met.** CPU time has a resolution of 10 ms, or about 6% of one alert.
The journal has the other write paths that were tried.

## Uploads

A node posts signed batches of up to 256 entries to `/v2/uploads`. For each node the catalog stores a *cursor*, which marks
the last entry that it has. It commits the cursor together with the entries, accepts only an upload that continues from
it, and returns it after the commit.

The node always sends whatever follows the returned cursor in its log. A timeout costs one further request. A repeated upload changes nothing, and a
catalog that was restored from a backup, whose cursors are older, gets the missing entries again.

On a slow uplink, each failure halves the batch, down to 2 kB. A snapshot that is too large by itself stays in the log, and
the entries behind it are sent ahead.

| A node uploads | After |
|---|---|
| A new pick, or backlog at boot | 1 to 3 s, when any live alert has left |
| A new pick in the minute after an alert | The same, but not in a warning's first 4 s, and then its random slot in a period of 1 s per 1,000 members. Committee members and backlog do not wait for a slot. |
| A changed sensor state, disk state or set of role holders | At most 57 s |
| A health report, when idle | 180 to 285 s; at most 30 s after boot |
| Again, after a failure | 2 to 4 s, growing to 15 to 30 s over a 13-minute outage; or the catalog's `Retry-After`, up to 30 s |

Uploads are encrypted to the catalog's key in the signed roster, and only the catalog can answer one, so plain HTTP
is safe. A node never falls back to clear text. An observer still sees when a node uploads, and how much. The private
key is `catalog.key`, beside the catalog's roster file.

### Refused input

Each case is counted in `quakemesh_catalog_ingest_total`.

| `outcome` | Cause | Response |
|---|---|---|
| `invalid` (upload) | A wrong signature, an unknown key, or a malformed body | 403, after at most one signature check |
| `stale` | A replay, or a retry after a lost receipt | The current cursor |
| `rate_limited` | A node exceeded a burst of about 18,000 picks, and then about 18 a second | 429 |
| `overloaded`, `failed` | The queue is full and the current commit has taken over 5 s, or the commit failed | 503 |
| `invalid` (record) | A pick, certificate or epoch change does not verify | It is kept as unverified, and the rest is stored |
| `invalid` (`pick_copy`) | The pick's node has not signed it | The same |
| `deferred` | A certificate needs an epoch or roster that the catalog lacks | The same |
| `revoked` | A pick from after its node's revocation, or an upload above a revoked key's quota | The pick is kept as unverified; the upload is not acknowledged |

Unverified records are logged, and listed with their reasons at `/v1/unverified-records`. A certificate among them is
tried again after every new roster and epoch change.

### Roster changes

A certificate that was valid when it was issued is accepted after any move, revocation, committee reset or key rotation.
To verify it, the catalog needs the committee of its time. Every node therefore keeps every epoch change, and sends those
that the catalog's receipt shows to be missing.

An emergency certificate, which nodes sign when they cannot reach the committee, must have picks that were a quorum at some
time: in a roster version that the catalog has seen, or before one of the last 30 days' moves, which the roster lists.

A roster from a restored server can lack a member, or give its node index to another. The catalog then moves that member's picks to the
unverified records, with a null `node_id`, and serves none of its recordings. Once it is a member again, both return, and certificates with its
former index verify, as do the committee changes that it signed, once the committee has been reset. Its earlier picks keep their signatures for that index.

A revoked node can still deliver every pick that it has saved, 16 MiB at once and then 1 MiB a day. If its `roster.bin` is lost or revokes it, each start
uploads for up to 60 s without joining the network. Its key may be stolen and can sign any date, so its records are trusted less:

| From a revoked node | Result |
|---|---|
| Picks from before the revocation was published | Stored, and listed by `/v1/picks?after_revocation=true`. The review does not use them. |
| Later picks | Unverified for good |
| A certificate that is valid under the present roster | Stored |
| Any other certificate, or a snapshot | Unverified, until another member delivers the same certificate |
| Health reports and epoch changes | Ignored |

## Reconnect storm

`python -m benchmarks catalog_storm` starts 8,000 real pick logs and forwarders at once, with 120,000 picks (six
hours) spread unevenly among them. Every run checks through the API that each pick is there once. The target is 60 s.

With `--no-node-disks` and each pick's measurements, one run took 23 s (seed 9502), and one with `--kill-count 2` (SIGKILL and a restart, twice; seed 9501) took 29 s.
The catalog had one core of a busy AMD EPYC virtual machine, and the nodes another.
The benchmark starts up to 16,000 threads, so run one at a time.

## Quakes in a large network

Give the catalog of a large network three cores: for its requests, for the child process that verifies and commits large groups of uploads, and for the review.

`python -m benchmarks catalog_month DIRECTORY quakes --pick-count 100000 --quake-count 1 --seed 9201` uploads a P and an S pick and their measurements from each
of 38,000 nodes. The slots alone make a pick up to 41 s late. One run, with SQLite and the whole catalog on one core of a busy machine:

| Picks | Arrival to receipt: p50 | p99 | Worst | Uploads; failed | CPU: requests; commits |
|--:|--:|--:|--:|--:|--:|
| 76,000 | 20 s | 39 s | 41 s | 65,064; 0 | 40 s; 14 s |

In a series of such quakes the slots allow 1,000 uploads a second, which leaves one core no margin. Picks then wait on the nodes and arrive in larger batches.
