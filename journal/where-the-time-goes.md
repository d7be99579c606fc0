# Where the time goes

## The question for many machines

One machine of 32 cores holds 3,000 nodes and 100,000 subscribers (three large quakes took p50 2.1 to 2.8 s there at 07bd3b8). That is a
thirteenth of the city's density and a twentieth of its subscribers, and nodes, gateways and subscribers share the cores, so each delays the others.
It cannot tell how the time from the first P wave to the alarm divides at full size: whether the decision slows with 1,536 nodes in every district,
and whether the slowest residents wait for the decision, for a gateway's queue or for retransmissions between machines. The only run of that size,
of release 0.2.0, recorded no phases and no time accounting.

The smallest cluster that answers this has the 64 gateway cores of the target, 99 nodes a core (at 158, nodes starved; see `city-runs.md`),
and enough cores for the subscribers' clients that they do not limit the measurement. Six quakes suffice for the phases, but not for a p99 over quakes.

## Run 1: the alarm from the source alone

Commit `aa235aa`, which is 07bd3b8 with protocol 2 and no disk write at the first alert. One run, seed 7102, on 113 virtual machines: 48 of 8 cores
for 38,000 nodes, one for the catalog, 32 of 2 cores for 248 gateways, and 32 of 4 cores for 2.1 million TLS subscribers with backup streams.
The machines were joined by tunnels that use their own cores. Their clocks agree within tens of milliseconds, and their speeds differ.

```sh
quakemesh simulate examples/city-phases.toml --nodes 38000 --subscribers 2100000 --site-delay 0.2 --seed 7102 \
    --nodes-per-process 50 --fanout-hosts 32 --settle 45 --hosts ...
python -m benchmarks.latency.phases --first-quake 2 HOST_DIRECTORY...
```

**The run has a flaw.** 220 s were allowed for 4.2 million TLS handshakes, and the saturated gateways needed about 490. Streams were still opening
during every quake, so handshakes competed with alarms, and 3.4% of the strongly shaken receivers had no alarm (6.3% in the first quake, 0.9% in the last).
The phases below leave out the first two quakes, in which this was worst. A rehearsal with one gateway host had not shown it, because the clients' ports ran out first.

### The time, and the limit

| First P to the alarm at intensity V or more, s | p50 | p99 |
|---|--:|--:|
| Measured: six quakes, 10.0 million alarms | 2.88 | 6.92 |
| Of that, until the sounding version is certified | 2.22 | 5.74 |
| Of that, its delivery | 0.51 | 2.12 |
| Limit: an oracle's decision | 0.55 | 1.96 |
| Limit: agreement and the way to a gateway, four links of 15 ms | 0.06 | 0.06 |
| Limit: one write for each resident on 64 cores | 0.27 | 0.53 |
| **Limit, summed** | **0.9** | **2.5** |

The oracle knows each site's response and the radiation so far, and alarms when that implies intensity III, but not before the first alert. Its figures
come from a replay of other simulated quakes of M6 and more at this density, a third of them with a weak start. A gateway core makes 61,000 TLS writes a second on
loopback. Summing the p99s overstates the limit somewhat. The run took **3.2 and 2.8 times the limit**.

### Phases

Seconds from the first P wave: the median of four quakes, and the worst in parentheses. For single alarms, 50% is the typical one, and 99% begins the slowest 1%.

| Phase finished | 50% | 90% | 99% | Last | Up to the 90%, the processes were | Why the last were last |
|---|--:|--:|--:|--:|---|---|
| Associators that proposed before the first alert | 0.69 (1.16) | 0.71 (1.17) | 0.71 (1.18) | 0.71 (1.18) | Associators: computing 21%, sending 1%, waiting for a core 7%, **for messages 71%** | No tail |
| First alert at the nodes | 1.11 (1.56) | 1.92 (2.45) | 9.2 (10.3) | 30 (30) | Ordinary nodes, 50 to a process: computing 12%, sending 1%, **waiting for a core 33%**, for input 54% | Slower machines, and Wi-Fi dropouts |
| A resident's sounding version is certified | **2.67** (3.67) | 3.47 (4.75) | 4.49 (6.26) | 25 (29) | Aggregators: 13%, 2%, 17%, **68%**. Committee: 12%, 2%, 6%, **81%** | Waiting for the magnitude to grow. The last connected late, and got a late version. |
| The resident's gateway begins to deliver it | 2.91 (4.02) | 3.69 (5.00) | 4.80 (6.57) | 30 (30) | The two gateways in the mesh: 2%, 1%, 1%, 97% | Waiting for a core |
| Residents alarmed | 3.21 (4.43) | 4.17 (5.47) | 6.24 (7.77) | 31 (69) | Chained gateways, four to a core: computing 6%, sending 4%, **waiting for a core 85%**, for input 5% | See below |
| Hosts of residents with 99% alarmed | 4.99 (6.44) | 10.3 (28.3) | 16.6 (28.6) | 17.5 (28.7) | Their cores: 45% idle | Streams that were still opening |
| Sirens alarmed | 2.25 (3.83) | 3.27 (4.40) | 9.6 (11.7) | 30 (30) | As for the first alert | As for the first alert |

The shares come from the kernel's accounting every 0.1 s. "Sending" is all time in the kernel. The first four rows with shares use the interval from the first P
wave until 90% of the sounding versions were certified. Disk waits were 2% of the cores' time on the nodes' hosts, and none on the gateways'.

| Residents | Decision, mean s | To the gateway's first write | Gateway to resident | First gateway killed | On the one worst host, of 32 |
|---|--:|--:|--:|--:|--:|
| Fastest 90% | 2.43 | 0.24 | 0.27 | 0.1% | 4% |
| 90 to 99% | 3.74 | 0.22 | 0.81 | 2.9% | 8% |
| Slowest 1% | 8.81 | 0.74 | 4.05 | 3.5% | 18% |

### What it shows

1. **The decision waits; it does not compute.** The first alert took 0.58 s at the median, and the sounding version another 1.6 s, in which the busiest associator was
   about 55% busy. That is 83% of a typical resident's time. The remedy is coordination: report what can widen the alarm at once, and alarm from the observed shaking.
2. **The gateways are busy.** Their cores were 0.5% idle. The gateway processes got about 40% of them; the hypervisor took 23%, and the tunnels and the kernel the rest.
   Each quake had 11 to 39 versions, and each version costs a write. TCP retransmitted 0.9% of the segments. The remedy is fewer writes.
3. **The nodes' tail is a few slow machines.** 1,217 of the 1,220 missed warnings of connected nodes were on one host, which lost 24% of its time to the hypervisor. With one that
   lost 35%, it had 62% of the warnings that came over 2 s after the first. Their nodes fell up to 187 s behind their sensors. Seventeen hosts had no late warning.
   This is the stand-in's limit, since a real node has its own processor, but 99 nodes a core leave too little slack.
4. **The catalog is saturated after a large quake.** Its one process used 1.17 cores throughout, and uploads timed out. 439 of 306,385 picks had not arrived 45 s after the end,
   339 of them from those two hosts. The last two events had no picks assigned yet.
5. The mesh sent 177 datagrams for each node and quake, the quiet intervals included. 56% were acknowledgements, pings and heartbeats.

The run failed `durable` and `no_missed_quake`, for the reasons above. It passed `quorum`, `timely`, `one_event` and `no_false_alert`. 7.3% were alarmed after their S wave.

## Run 2: the alarm from the observed shaking

**The question.** The new rule's neighborhoods of 96 sites, its urgent reports and its suppression only take their final form at the city's density, which one machine
cannot run in real time. Does it remove the decision's wait there, without overloading associators or gateways? The machines, scenario and seed are those of run 1.
A rehearsal with 1,580 nodes at the same load per core alarmed after p50 1.92 s and p99 2.20 s, in one quake.

Commit `d2014c4`. All streams were open by second 18, before the first quake. The machines were new instances, so their speeds differ from run 1.

| First P to the alarm at intensity V or more; six quakes | Run 1 | Run 2 | Limit |
|---|--:|--:|--:|
| p50 / p90 / p99, s | 2.88 / 5.08 / 6.92 | **2.87 / 3.99 / 5.50** | 0.9 / - / 2.5 |
| Until the sounding version is certified | 2.22 / 4.49 / 5.74 | 2.11 / 3.37 / 4.95 | 0.6 / - / 2.0 |
| Its delivery | 0.51 / 0.95 / 2.12 | 0.56 / 1.13 / 1.95 | 0.27 / - / 0.53 |
| Alarmed after the S wave; never | 7.3%; 3.4% (not connected) | 8.0%; 0.005% | |
| Versions for each quake | 11 to 39 | 8 to 21 | |
| From a wave's arrival to its pick, p50 / p90, s | 0.38 / 1.31 | **0.59 / 5.50** | |

| Sounding version, p50, s | M6 finite | M6.5 | M6.5 finite | M7 finite | M6 | M6.5, leader killed |
|---|--:|--:|--:|--:|--:|--:|
| Run 1 | 1.62 | 2.86 | 1.99 | 3.12 | 2.22 | 3.67 |
| Run 2 | **1.77** | 2.11 | **2.28** | **3.48** | 1.76 | 2.30 |

The phases, again of the last four quakes, with the shares for computing, sending, waiting for a core and waiting for input:

| Phase finished, s | 50% | 90% | 99% | Last | Up to the 90%, the processes were | Why the last were last |
|---|--:|--:|--:|--:|---|---|
| Associators that proposed before the first alert | 0.78 (1.20) | 0.81 (1.22) | 0.81 (1.22) | 0.82 (1.22) | Associators: 26%, 2%, 8%, **65%** | No tail |
| First alert at the nodes | 1.25 (1.64) | 2.70 (3.12) | 6.9 (10.5) | 30 (30) | Ordinary nodes: 12%, 1%, **36%**, 51% | Saturated hosts, and Wi-Fi dropouts |
| A resident's sounding version is certified | **2.29** (3.48) | 2.79 (4.76) | 4.09 (5.99) | 15 (22) | Aggregators: 14%, 2%, 19%, **66%**. Committee: 14%, 1%, 8%, **77%** | The shaking's growth, and late reports |
| The resident's gateway begins to deliver it | 2.57 (3.80) | 3.06 (4.91) | 4.56 (6.72) | 22 (29) | The two gateways in the mesh: 3%, 1%, 1%, 96% | Waiting for a core |
| Residents alarmed | 3.01 (4.03) | 3.80 (5.02) | 5.13 (13.0) | 88 (137) | Chained gateways: 6%, 4%, **86%**, 5% | Of the slowest 1%, 67% were on one host of subscribers, and 17% had lost their first gateway |
| Hosts of residents with 99% alarmed | 4.12 (5.42) | 5.43 (6.89) | 9.0 (23.9) | 10.3 (31.7) | Their cores: 50% idle | One host; not traced |
| Sirens alarmed | 2.62 (3.57) | 3.98 (4.44) | 10.6 (12.1) | 30 (30) | As for the first alert | As for the first alert |

Disk waits were 1.5% of the cores' time on the nodes' hosts. The run failed `durable` (2,679 of 311,792 picks not yet catalogued 45 s after the end, 98% of them from five starved
hosts) and `no_missed_quake` (40 missed and 11,969 late warnings of nodes). It passed the other verdicts; `strong_shaking` was not yet among them. **Three node processes crashed** on a
rounding error in the new measurement of a recording's gaps, which no smaller run had shown. That is fixed, and an error in such a job no longer ends a node.

### The answer, and what stands in the way

**The median did not move, and the run takes 3.2 and 2.2 times the limit.** Point sources gained 0.5 to 1.4 s, and finite ruptures lost 0.15 to 0.35 s. The rule's own replay at this density
gives a decision of 1.17 s at the median, so about a second is lost outside it. Associators and the committee are not overloaded. With one run each, and with run 1's flaw, the better p99 is not established.

1. **The stand-in's nodes starve, more than before.** Their hosts were 11% idle during delivery, against 16%, and the slowest tenth of the picks left over 5 s late. A level
   needs the reports of most of a neighborhood, so it waits for starved processes, while the old rule needed only the fastest. That this explains the missing second is a guess. The test is the same run at
   50 nodes a core, or a cheaper level measurement; virtual time with a core for each node would separate the mesh's own share.
2. **Delivery takes 0.56 s at the median,** of which about 0.25 s precede the gateway's first write, and the gateways have no idle time. Every version is still written to every stream.
3. **The catalog's one process** is still saturated, although it now verifies picks in a child process and recordings wait 152 s.

The two runs and their rehearsals cost 249 core-hours.

## One machine: 3,000 nodes and 100,000 subscribers

Three quakes of M6 to M6.5 (one a finite rupture), seed 41001, 50 nodes to a process, on 32 cores that ran nothing else. The commits alternated, three runs each.

| | 07bd3b8 | 4abbccc |
|---|---|---|
| First P to the alarm, p50, s | 2.30, 2.16, 2.16 | **2.59**, 2.04, **2.71** |
| p99, s | 5.64, 4.42, 3.90 | 4.81, 3.07, 3.98 |
| Alarmed after the S wave | 4,429; 13,539; 3,139 | 2,789; 854; 7,773 |
| Slow and late warnings of nodes | 4,228; 1,231; 1,235 | 1,488; 644; 1,158 |
| Datagrams, millions | 2.77, 2.55, 2.44 | 2.56, 2.10, 2.13 |
| CPU time, median, s | 3,794 | **4,218** |

The first figure of 07bd3b8 includes one unwarned node, and its host was contended. **No gain is shown, and every run of both fails `no_missed_quake`.** At 47aefc2, 1,125 to 1,770 were alarmed after the S wave.
Removing the disk writes had restored a node's CPU time in a quake, and the later changes spent it again. The picker now takes 0.87 s for 40 minutes of samples with an M7, against 0.66 s: it also measures
levels, watches for slow growth and tests for tones. In a profile of ordinary nodes during a quake's first 4 s, the picker was the largest part, at 34% of the main thread.

A second comparison, of `13b5362`, **shows a regression.** The first run of 07bd3b8 and the last of `13b5362` were on a heavily contended host, and are in parentheses.

| | 07bd3b8 | 13b5362 |
|---|---|---|
| First P to the alarm, p50, s | (2.46), 2.17, 2.27 | **2.73, 2.71,** (2.40) |
| p99, s | (5.63), 3.86, 3.77 | 4.74, 3.66, (6.08) |
| Alarmed after the S wave | (5,437); 8,784; 6,093 | **10,122; 11,155;** (5,229) |
| CPU time, s | (4,661), 3,390, 3,466 | **4,247, 3,992,** (5,019) |

Every run failed `no_missed_quake`, and those of `13b5362` also the new `strong_shaking`. The contended ones failed `timely` (07bd3b8) and `durable` (1,651 picks not yet catalogued) too. On both commits,
the median pick left 1.1 to 1.9 s after its wave even without contention, so the simulated nodes are starved. Over both comparisons, the median of the six p50s rose from 2.22 to 2.65 s.
The cause was CPU time and the mesh's batching, not the rule: see `alarm-from-first-picks.md` and `node-cost.md`.

After the changes of those two entries, `warning-first.md` and `alarm-only-writes.md`, the same comparison was made twice more.

| | 07bd3b8 | a924df7 | 07bd3b8 | bc4d828 |
|---|---|---|---|---|
| First P to the alarm, p50, s | 2.09, 2.27, 2.39 | 1.79, 1.80, 1.86 | 2.34, 2.16, 2.45 | **1.64, 1.94, 1.52** |
| p99, s | 4.01, 4.65, 4.14 | 3.06, 2.92, 3.10 | 4.32, 4.12, 4.39 | **2.46, 3.19, 2.38** |
| Alarmed after the S wave, of 277,320 | not printed | not printed | 16,096; 4,913; 10,454 | **64; 674; 66** |
| Slow and late warnings of nodes | 1,793; 2,000; 2,456 | 2; 160; 250 | 1,696; 1,785; 1,449 | 0; 0; 0 |
| Runs that passed every check | 0 | 0 | 0 | **3** |
| From a wave to its pick, p50, s | | | 2.09, 2.05, 1.89 | 0.32, 0.47, 0.30 |
| Datagrams, millions | | | 2.40, 2.42, 2.50 | 1.60, 1.60, 1.59 |
| CPU time, s | 3,908; 4,063; 4,120 | 3,768; 3,860; 4,353 | 3,855; 3,822; 3,629 | 3,409; 3,636; 3,195 |

The finite rupture is the slowest quake (p50 2.1 to 2.8 s), and the point sources take 1.4 to 1.9 s.

**Most of that gain needs two changes to the stand-in.** Both new commits synthesize their samples before the run, and `bc4d828` also gives a process of 50 nodes the scheduling weight of all 50.
A third comparison reverted `33613a7`, `3d3ce8b` and `feaf2d0`, to show the product's gain alone. One run of 07bd3b8 produced no report, and the hosts of the runs in parentheses were heavily contended.

| | 07bd3b8 | bc4d828 with the earlier stand-in |
|---|---|---|
| First P to the alarm, p50, s | (2.28), 2.19 | (2.07), 2.02, (2.06) |
| p99, s | (4.42), 4.08 | (4.26), 3.32, (3.46) |
| Alarmed after the S wave | (5,081); 1,978 | (13,554); 2,378; (1,859) |
| Slow and late warnings of nodes | (2,579); 966 | (1,196); 388; (174) |
| Runs that passed every check | 0 | **0** |

So while the stand-in starves its nodes, the product gains about 0.2 s at the median, and nothing is shown for the alarms after the S wave, which stay above the 1,125 to 1,770 of 47aefc2.
With the new stand-in on both sides, 57 to 84 are alarmed after the S wave, against 625 to 1,220 at 47aefc2: see `node-cost.md`.

## Run 3: fewer writes, fewer datagrams, and a rule that waits for nobody

**The question.** On one machine, 3,000 nodes now alarm after p50 1.8 s instead of 2.3 s. Two things cannot be seen there. Do the gateways' alarm-only writes, default pacing and
failure domains hold when 248 gateways reach 2.1 million subscribers over real links between machines? And does the decision of the real processes approach that of the virtual mesh at the city's density,
now that a node costs less? A rehearsal with an eighth of the gateways and subscribers, at the same load per core, comes first, to time the handshakes. The full run has the machines and the seed of runs 1 and 2,
and a seventh quake in which one failure domain dies.

### The rehearsals, and an error in the measurement

The first rehearsal (790 nodes, 262,500 subscribers, 34 cores) put half of its nodes on a host of two cores by mistake, and allowed 250 s for handshakes that need about 400. It failed three checks, and
shows nothing else. The second had 99 nodes a core. It failed only on 11 slow warnings of nodes, yet its residents were alarmed after p50 2.72 s and p99 6.74 s, while 99% of the sirens took 2.65 s in the median quake.

The report blamed the decision for that. It dated the decision by the version that a resident *received*, and a slow gateway skips to the newest. It now uses the first version whose area has the resident.
**The split between decision and delivery in runs 1 and 2 above has that error.** Recomputed for run 2, the median quake's version came after 2.04 s for half of the residents and 2.20 s for 99%, and the
worst quake's after 3.07 and 3.93 s. The rest of its tail was delivery. The totals do not change.

### The time, and the limit

Commit `013bf3b`, one run, with the default pacing. The machines were new instances. Some streams were still opening until second 90, so handshakes competed with the first two quakes.

| First P to the alarm at intensity V or more | Run 2, six quakes | Run 3, seven quakes, 12.3 million alarms | Limit |
|---|--:|--:|--:|
| p50 / p90 / p99, s | 2.87 / 3.99 / 5.50 | **2.24 / 3.36 / 4.64** | 0.9 / - / 2.5 |
| Until a version has the resident's alarm | | **1.24 / 1.78 / 2.16** | 0.6 / - / 2.0 |
| Its delivery | | **0.91 / 1.94 / 3.30** | 0.27 / - / 0.53 |
| Alarmed after the S wave; never | 8.0%; 0.005% | 1.7%; 0.004% | |
| From a wave's arrival to its pick, p50 / p90, s | 0.59 / 5.50 | 0.23 / 0.70 | |
| Missed; slow or late warnings of nodes | 40; 11,969 | 0; 9 | |
| Picks not catalogued 45 s after the end | 2,679 | 0 | |

Run 3 also has the stand-in's new scheduling weights, whose share of the gain is unknown. The limit is counted as for run 1. The run takes **2.5 and 1.9 times the limit**. It failed `no_missed_quake`, for those nine warnings, which were not traced, and passed every other check.

| By quake, s | M6 finite | M6.5 | M6.5 finite | M7 finite | M6 | M6.5, leader killed | M6.5, a domain killed |
|---|--:|--:|--:|--:|--:|--:|--:|
| Version, p50: run 2 | 1.77 | 2.11 | 1.97 | 3.07 | 1.76 | 2.30 | |
| Run 3 | 1.08 | 1.24 | 1.53 | 2.16 | 0.98 | 1.36 | 1.20 |
| Virtual mesh, without CPU time | 0.77 | 0.94 | 1.01 | 1.47 | 0.85 | 1.04 (no fault) | |
| Alarm, p50: run 2 | 2.43 | 2.87 | 2.86 | 4.03 | 2.56 | 3.16 | |
| Run 3 | 1.86 | 2.15 | 2.60 | 2.72 | 1.92 | 2.16 | 2.75 |
| Alarm, p99: run 2 | 3.66 | 4.34 | 4.61 | 13.03 | 4.38 | 5.65 | |
| Run 3 | **3.91** | 3.95 | 4.24 | 4.23 | 3.74 | 4.60 | 5.46 |

### Phases

The median of the seven quakes, and the worst in parentheses. The shares are computing, sending, waiting for a core and waiting for input.

| Phase finished, s | 50% | 90% | 99% | Last | Up to the 90%, the processes were | Why the last were last |
|---|--:|--:|--:|--:|---|---|
| Associators that proposed before the first alert | 0.63 (1.16) | 0.66 (1.20) | 0.66 (1.21) | 0.66 (1.21) | Associators: 14%, 1%, 10%, **74%** | No tail |
| First alert at the nodes | 0.82 (1.41) | 0.99 (1.66) | 1.69 (2.60) | 30 (55) | Ordinary nodes: 9%, 1%, 18%, **72%** | Nodes that were offline, which the checker excuses, and the nine |
| A version has the resident's alarm | 1.24 (2.16) | 1.35 (2.16) | 1.35 (2.16) | 1.35 (4.36) | Aggregators: 12%, 1%, 28%, **59%**. Committee: 13%, 1%, 12%, **73%** | Distant residents wait for a wider version |
| The resident's gateway begins to deliver it | 1.45 (2.27) | 1.75 (2.69) | 1.94 (3.17) | 3.05 (5.01) | The two gateways in the mesh: 3%, 1%, 1%, 95% | Behind residents who are nearer to their S wave |
| Residents alarmed | **2.16** (2.75) | **3.24** (4.18) | **4.23** (5.46) | 8.5 (17.5) | Chained gateways, four to a core: 6%, 4%, **81%**, 9% | The gateway's queue. Of the slowest 1%, 28% were on one host, and 19% had lost their first gateway. |
| Hosts of residents with 99% alarmed | 3.75 (4.99) | 4.25 (6.02) | 5.17 (6.43) | 5.27 (6.44) | Their cores: 40% idle | Their gateways, probably on slower machines |
| Sirens alarmed | 1.39 (2.24) | 1.73 (2.52) | 3.02 (3.72) | 30 (55) | As for the first alert | As for the first alert |

Disk waits were 1.9% of the cores' time on the nodes' hosts, and none on the gateways'.

### The answer

1. **The decision is now near its limit at the p99,** and 0.1 to 0.7 s behind the virtual mesh. Aggregators still wait for a core 28% of the time.
2. **Delivery is the largest part, and the gateways are busy.** Their cores were 0.9% idle, but their processes got only 40% of them. The hypervisor took 22%, and the tunnels and the kernel the rest.
   In the rehearsal that gave 15,000 writes a core and second, a quarter of the rate on loopback, so one write to every resident takes 2.2 s. **Fewer writes did not shorten that pass,** since alarms already went first.
   On these machines, only more gateway cores or a cheaper write can.
3. **The default pacing retransmits more than the fixed limit did:** 3.2% of the segments against 0.3% in run 2, and 10% in the rehearsal. It needs two quiet minutes after the last handshake, which neither run gave it.
   Gateways logged 72 times that they had reached their lowest rate, so the pacing may itself have slowed some. That was not separated.
4. The loss of a failure domain adds about 0.6 s at the median and 1.5 s at the p99, against the other M6.5 without faults.

The run and its rehearsals cost 159 core-hours.

## Run 4: storms, the disaster, and gateways with whole cores

**The questions.** One machine has no tunnels, so it cannot tell whether delivery is slow across machines or only where the tunnels take the gateways' cores. And no run above 3,000 nodes
has had a reconnect storm, small quakes, buses or the `disaster` scenario with the present mesh, whose load depends on density.

A rehearsal at a tenth of the size comes first, with the same load per core: 3,800 nodes on 40 cores, and 262,500 subscribers on 8 gateway cores. Two of its four gateway hosts have two more
cores, which the gateways cannot use (`taskset`), so that the tunnels can run there. That compares both kinds of host in one run. The whole city runs once the rehearsal leaves only the question of density.

The rehearsals left the question of density, and set the cluster's size. At 95 nodes a core, the two slowest of ten hosts were saturated and had all the late warnings, so the city gets 63 a core (600 cores).
Each of the 64 gateway cores gets its own host, with a second core for the tunnel. The subscribers' hosts were saturated with 2 cores and not with 3, so they get 192.

### The rehearsals

| Commit | Layout | Result |
|---|---|---|
| b04c730 | `city.toml`, as above | p50 2.32 s, p99 4.48 s. Delivery by gateway host: 1.07 / 2.87 and 0.92 / 2.31 s where the tunnel shared the cores; 0.57 / 2.31 and 0.46 / 1.88 s where it did not. 11% of the segments were retransmitted. Idle heartbeats took 55% of the gateways' cores. 131 late warnings of nodes, and 3 slow alarms. |
| b04c730 | `disaster`, 3,800 nodes in 992 processes, and real power losses of two hosts | **Failed** `no_missed_quake` (102 unwarned, 3,700 late) and `strong_shaking` (1,581). No pick was lost. Hosts were 81 to 97% busy in every quake, and 49% of the 36 million datagrams were relay requests, while up to 70% of the nodes were down. That led to the backoffs for silent peers. It has not been run again on real processes. |
| 733f445 | Two quakes, 790 nodes; 8 gateway hosts with one core and another for the tunnel; 2 cores for each host of subscribers | 1.77 / 2.64 s. **3.26 / 5.77 s with a domain killed,** because a quarter of the pages reconnected just as the alarm was due. |
| e735e43 | The same, with 3 cores for each host of subscribers, and postponed reconnections | 1.49 / 3.33 s, and 1.64 / 3.33 s with a domain killed. The tail was on hosts that lost a core or two to the hypervisor. |

### The time, and the limit

Commit `d84a6f7`, one run of `examples/city.toml` with the new seed 8301, on 204 machines. **It is not comparable with run 3 change by change:** the nodes had 600 cores instead of 384, the tunnels had 64 of their own,
the subscribers had 192 instead of 128, and the quakes differ. The first rehearsal shows that the tunnels' cores alone halve the median delivery. Simulated pages now close a lost socket up to 30 s later than a browser would.
The commit precedes the halving of the dense forecast ([alarm-model.md](alarm-model.md)), which probably adds 0.1 s.

| First P to the alarm at intensity V or more | Run 3, seven quakes | Run 4, 14 quakes, 20.7 million alarms | Minimum | Limit |
|---|--:|--:|--:|--:|
| p50 / p90 / p99, s | 2.24 / 3.36 / 4.64 | **1.64 / 2.34 / 3.87** | 1.6 / - / 3.3 | 0.9 / - / 2.5 |
| Until a version has the resident's alarm | 1.24 / 1.78 / 2.16 | 1.07 / 1.71 / 1.82 | | 0.6 / - / 2.0 |
| Its delivery | 0.91 / 1.94 / 3.30 | 0.46 / 0.92 / 1.44 | 0.45 / - / 1.0 | 0.27 / - / 0.53 |
| Alarmed after the S wave; never | 1.7%; 0.004% | 0.39%; 0.03% | 1% | |
| Checks failed | 1 | **3** | 0 | |

The run takes 1.8 and 1.5 times the limit, which is that of run 1's quakes.

| Second | Quake | First alert | Version, p50 | Alarm, p50 / p99 | Fault |
|--:|---|--:|--:|--:|---|
| 80 | M6 finite | 0.77 | 1.26 | 1.71 / 2.63 | 8,000 nodes returned 2 s before |
| 120 | M6.5 | 0.51 | 0.79 | 1.21 / **14.07** | Leader and five gateways killed |
| 160 | M6.5 finite | 1.22 | 1.72 | 2.14 / 3.09 | |
| 200 | M7 finite | 0.49 | 1.07 | 1.68 / 2.48 | |
| 240 | M7 finite, outside | 1.87 | **3.76** | 4.08 / 5.03 | |
| 280 | M6 | 0.71 | 1.06 | 1.50 / 2.74 | |
| 320 | M6 finite | 0.48 | 0.74 | 1.25 / 2.29 | |
| 360 | M6.5 | 0.49 | 0.96 | 1.26 / 2.22 | |
| 400 | M6.5 finite | 1.40 | 1.71 | 2.21 / 3.79 | Leader and five gateways killed |
| 440 | M7 finite | 0.49 | 0.97 | 1.30 / 2.28 | |
| 480 | M7 finite, outside | 0.86 | 1.35 | 1.97 / 2.82 | |
| 520 | M6 | 0.54 | 0.95 | 1.58 / 2.62 | Leader and a failure domain killed |

The M4.2 alarmed 508,000 receivers needlessly, which is 24% of all. The M3 alarmed nobody.

### Phases

The median of 13 quakes, and the worst in parentheses. The shares are computing, sending, waiting for a core and waiting for input.

| Phase finished, s | 50% | 90% | 99% | Last | Up to the 90%, the processes were | Why the last were last |
|---|--:|--:|--:|--:|---|---|
| Associators that proposed before the first alert | 0.70 (1.83) | 0.71 (1.85) | 0.71 (1.86) | 0.71 (1.86) | Associators: 14%, 1%, 5%, **80%** | No tail |
| First alert at the nodes | 0.87 (2.03) | 0.99 (2.12) | 1.74 (4.24) | 30 (58) | Ordinary nodes: 10%, 1%, 10%, **78%** | Nodes that were offline |
| A version has the resident's alarm | 1.07 (3.76) | 1.26 (3.82) | 1.26 (3.82) | 1.56 (3.82) | Aggregators: 12%, 1%, 15%, **72%**. Committee: 14%, 2%, 6%, **79%** | The shaking's growth |
| The resident's gateway begins to deliver it | 1.13 (3.81) | 1.51 (4.01) | 2.04 (7.31) | 2.50 (12.3) | The two gateways in the mesh: 4%, 1%, 2%, 94% | Behind residents who are nearer to their S wave |
| Residents alarmed | **1.68** (4.08) | **2.12** (4.61) | **2.63** (14.1) | 4.3 (35) | Chained gateways, four to a core: 12%, 6%, **64%**, 18% | Of the slowest 1%, 47% were on one host, and 22% had lost their first gateway. |
| Hosts of residents with 99% alarmed | 2.23 (4.75) | 2.44 (4.95) | 3.15 (34.0) | 3.43 (34.3) | Their cores: 50% idle | Pages that had lost both streams |
| Sirens alarmed | 1.23 (3.88) | 1.55 (4.04) | 2.40 (15.2) | 30 (58) | As for the first alert | As for the first alert |

Disk waits were 1 to 2% of the cores' time on the nodes' hosts, and none on the gateways'. The hypervisor took 9% of the gateway hosts, which retransmitted 1.7% of their segments, the killed hosts' included.

### What failed

1. **Four dead gateways were one another's partners.** The scenario kills four consecutive gateways of 248, which were exactly one row of the four domains. 34,000 pages lost both streams. In the two quakes, 36,000 alarms came 3 to 34 s late,
   and 4,800 pages had no warning. Together with the first outside quake, whose 190,000 alarms are 0.9% of all, that sets the p99. A partner's backups were cheap to watch, and I had not thought of the row when reviewing that design.
2. **The catalog's main process was saturated** from the first large quake on. The storm's backlog took 134 s (target 60). 1,173 of 903,000 picks, all from the last 150 s, had not arrived 45 s after the end, which fails `durable`.
   A poll of the public map every 2 s timed out 28 times at 5 s, so rescuers had no map within 10 s. For the two small quakes before the storm, it had most sites after 12 to 14 s.
3. **Strong shaking on two patches of soft ground did not alarm,** which fails `strong_shaking` at 11 nodes. The M3 shook 34 nodes at intensity V, among hundreds within 2.5 km whose median was 3.7. The checker requires an alarm when four of the
   eight nearest sites shake strongly. The rule requires 11 sites and a quarter of the neighborhood, because of buses and stolen keys. The two agree only in sparser networks. It is open, with a test that is expected to fail.
   A repair could let a confirmed event's waves alarm a small zone from four sites; the area's format resolves about 3 km.
4. **343 nodes were warned over 2 s after the first alert.** The ten that the report lists are on one host, in one quake. The rehearsal's saturated hosts looked the same, but this was not traced.
5. 1,259 pages missed the M3 because their streams were still opening, until second 57.

The run cost 308 core-hours, of which 60 passed before the machines could start it, and the rehearsals 45.

### After the repairs

Two questions need several machines again, but not the whole city. Do pages keep a stream across machines when four consecutive gateways die, now that partners are scattered (an eighth of the gateways)?
And does `disaster` pass on 3,800 real nodes, at the city's 63 nodes a core, now that traffic to silent peers backs off?

Both ran on `eda84ae`, once each, for 24 core-hours.

| Eighth of the gateways (31) | Delivery, p50 / p99, s | Over 3 s, of about 250,000 |
|---|--:|--:|
| No fault | 0.54 / 0.98 | 0 |
| Four consecutive gateways killed, which is 13% here | 0.81 / 2.48 | 1,963, of at most 5.7 s. A few pages had no warning, which fails `no_missed_quake`. |
| A domain killed, 50 s later | **1.17 / 2.97** | 2,417. Most were pages that the earlier outage had displaced, and took up to 28 s. |

So the 34 s are gone, but a second failure soon after the first still found pages unprotected.

| `disaster`, seed 8202 | b04c730, 95 nodes a core | eda84ae, 63 a core |
|---|--:|--:|
| Datagrams; of those, relay requests | 36.4; 17.8 million | 22.9; 6.6 million |
| Unwarned nodes; late or slow warnings | 102; 3,700 | 3; 187 |
| Late or slow alarms | 1,581 | 261 |
| First P to the alarm, p50 / p99, s | 4.64 / 14.7 | 2.66 / 6.91 |

It **still fails** `no_missed_quake` and `strong_shaking`, and passes the other checks through two real power losses. The shares of the backoffs and of the added cores were not separated. Node 1546 was over 20 s late
for the main shock in both runs, so that one is not starvation. It was not traced.

On one machine (the scenario of three quakes above, three alternating runs), `f492140` took p50 1.43 to 1.53 s and p99 2.09 to 2.34 s, against 1.57 to 1.71 s and 2.26 to 2.61 s for `de281db`. All six passed every check.
56 to 95 were alarmed after the S wave, against 58 to 111.

Against 07bd3b8, `cf51474` took p50 1.46, 1.56 and 1.68 s, and p99 2.21, 2.15 and 2.50 s, with 61 to 74 alarmed after the S wave, and passed three times. The release took p50 2.48, 2.10 and 1.90 s, and p99 5.58, 3.50 and 4.59 s,
with 5,900 to 16,500 after the S wave, and failed three times. Its first and third runs were on a contended host, and it has the older stand-in, so this overstates the product's gain.

## Run 5: the release

**The questions.** Each of run 4's three failures has a repair that was shown only on one machine. One machine cannot hold 248 gateways in four domains, the uploads of 38,000 real nodes, or districts of
1,536 nodes beside one another. So: do all pages stay warned when gateways die across machines, does the catalog keep up with twelve large quakes, and do the alarms of small patches hold, without slowing the large quakes'?

A rehearsal at a tenth of the size comes first, on 112 cores, with the city's load per core: 3,800 nodes on 64, and 262,500 subscribers on 8 gateway cores. The whole city then needs run 4's 928 cores, since fewer were saturated.

The rehearsal (`76b2c65`, seed 9401) passed every check: p50 1.65 s and p99 2.81 s, of which delivery was 0.51 and 1.48 s, and 0.64% were alarmed after the S wave or never. It cost 33 core-hours.

A further question is why `disaster` fails on 3,800 real nodes. The same seed's main shock passes in virtual time, which points to waits for a core. One machine cannot give 3,800 nodes enough cores to tell, so it runs
at 30 nodes a core, on 132 cores, with two real power losses. Only if that passes does the whole city's `disaster` have a question left.

That run (`11af8cb`, seed 8202) warned everybody and passed `strong_shaking`, but still failed `no_missed_quake`: 4 warnings took 2.2 to 3.2 s, against 187 late ones at 63 nodes a core. So starvation was most of it, together with
[the repairs for survivors](disaster-survivors.md). I had made a pass the condition for the whole city, but the four are traced (cells that had lost all their relays and aggregators), and leave the main question open:
do associators and relays on 1 Mbit/s uplinks carry a disaster at the city's density, where a district's picks arrive ten times as fast? The tenth's cores were saturated for only 0.2 s, so the city gets 40 nodes a core, which is 968 cores.

### The whole city

Commit `a6bc298`, one run of `examples/city.toml` with the new seed 9501, on run 4's 204 machines. **It passed every check.** It was allowed 65 s to settle where run 4 had 45, but the last of its 880,710 picks arrived after 37 s.
The streams had 425 s to open, and needed 331. The quakes differ from run 4's, so the columns do not show a gain by themselves: run 4's p99 came from pages without a stream, and from one rupture with 3 s of weak nucleation,
and this seed has no such rupture that shakes many residents.

| First P to the alarm at intensity V or more | Run 4 | Run 5, 19.5 million alarms | Minimum | Limit |
|---|--:|--:|--:|--:|
| p50 / p90 / p99, s | 1.64 / 2.34 / 3.87 | **1.65** / 2.22 / 2.96 | 1.6 / - / 3.3 | 0.9 / - / 2.5 |
| Until a version has the resident's alarm | 1.07 / 1.71 / 1.82 | 1.12 / 1.38 / 1.55 | 1.15 / - / 2.8 | 0.6 / - / 2.0 |
| Its delivery | 0.46 / 0.92 / 1.44 | **0.51** / 1.03 / **1.84** | 0.45 / - / 1.0 | 0.27 / - / 0.53 |
| With the leader and a domain killed: p50 / p99 | 1.58 / 2.62 | 1.60 / **3.74** | - / 3.5 | |
| Alarmed after the S wave or never | 0.42% | 0.14% | 1% | |
| Checks failed | 3 | 0 | 0 | |

The limit is that of run 1's quakes. The goal of 2 s at the p99 is missed, and I did not compute the goal's count from the strong phase of a weak rupture.

| Second | Quake | First alert | Version, p50 | Alarm, p50 / p99 | Note |
|--:|---|--:|--:|--:|---|
| 10 | M3 | 0.79 | 1.70 | 1.77 / 2.38 | 6,868 at intensity V, of whom 81 had no alarm; 235,000 needless |
| 40 | M4.2 finite | 1.00 | 3.48 | 3.51 / 3.68 | 282 at intensity V, of whom 169 had no alarm |
| 80 | M6 finite | 0.62 | 1.12 | 1.63 / 2.66 | 8,000 nodes returned 2 s before |
| 120 | M6.5 | 0.49 | 0.73 | 1.29 / 2.46 | Leader and five gateways killed |
| 160 | M6.5 finite | 1.66 | 2.59 | 3.38 / 4.50 | Only 9,693 at intensity V; 360,000 needless |
| 200 | M7 finite | 0.81 | 1.29 | 1.74 / 2.88 | |
| 240 | M7 finite, outside | 0.86 | 1.38 | 1.82 / 2.83 | |
| 280 | M6 | 0.46 | 1.05 | 1.41 / 2.73 | |
| 320 | M6 finite | 0.59 | 1.16 | 1.66 / 2.80 | |
| 360 | M6.5 | 0.56 | 0.95 | 1.51 / 2.85 | |
| 400 | M6.5 finite | 0.92 | 1.33 | 1.83 / 3.14 | Leader and five gateways killed |
| 440 | M7 finite | 0.55 | 1.08 | 1.62 / 2.83 | |
| 480 | M7 finite, outside | 0.83 | 1.55 | 1.96 / 3.21 | |
| 520 | M6 | 0.46 | 0.73 | 1.60 / 3.74 | Leader and a failure domain killed |

| Phase finished, s: median of the quakes (worst) | 50% | 90% | 99% | Up to the 90%, the processes computed, sent, waited for a core, and waited for input |
|---|--:|--:|--:|---|
| First alert at the nodes | 0.87 (1.82) | 0.98 (1.93) | 1.32 (2.64) | Associators: 13%, 1%, 5%, 81% |
| A version has the resident's alarm | 1.22 (3.48) | 1.29 (3.48) | 1.29 (3.48) | Committee: 12%, 1%, 5%, 81% |
| The resident's gateway begins to deliver it | 1.27 (3.51) | 1.60 (3.54) | 1.86 (3.67) | |
| Residents alarmed | 1.71 (3.51) | 2.21 (3.86) | 2.84 (4.50) | Chained gateways, four to a core: 12%, 6%, **60%**, 23% |

**The stage that misses is delivery,** by 0.06 s at the median, which is more than the whole miss of 0.05 s, and by 0.84 s at the p99. The decision meets its minimums, and waits for the shaking and not for a processor.
The median is about half a pass over a core's 32,800 pages, and the gateways' cores were its limit. The slowest 1% spent 1.81 s between gateway and resident, against 0.37 s for the fastest 90%, and 31% of them were on one of the 64 hosts. The hypervisor took 11% of the gateways'
and the subscribers' hosts, and 2.8% of the segments were retransmitted. What was tried since run 4 is in [gateway-fanout.md](gateway-fanout.md): one loop that encrypts a batch saves 9% of a write, and other orders gain 0.01 to 0.02 s, which are both within the noise of a run.
The rest of a write is the kernel and OpenSSL. More gateway cores would meet the minimum, but the target is stated for 64, so I did not rerun with more. The killed domain is slower than in run 4, probably in part because simulated pages now close their lost sockets
at once, as browsers do. That was not separated.

The catalog kept up. Half of the storm's 120,270 picks were stored within 4.4 s and 99% within 12.5 s, but 45 took over 60 s, and the last 84 s. Those were not traced; nodes also have Wi-Fi dropouts of 20 s on average. A poll of the public map
every 2 s never took over 0.52 s, and the map had half of the sites 11 to 17 s after a large quake's first P wave, which includes the S wave's way across the city.

The run cost 343 core-hours. Three repairs followed it: a late update had shortened the time for which its pick is offered to returning aggregators, an old cancellation could stop a siren after a power cut,
and [strong power dips](city-false-alerts.md) now need higher odds. The last delayed 3 of 300 quakes at this density.

### The whole city's disaster

Commit `d5861f2`, seed 9601, one run, with power losses of two hosts at 58 and 338 s. It cost 281 core-hours. **It failed `timely`, `no_missed_quake` and `strong_shaking`,** and not for lack of cores, which were saturated for 0.5 s.
So the answer to the question is no: the delay grows steeply with density on home links, which no run at a tenth of the size had shown. All 367,388 picks arrived, and each quake had one ID.

| Quake | Version with the alarm, p50, s | Alarm, p50 / p99, s | The same at 3,800 nodes (another seed) |
|---|--:|--:|--:|
| M7 | **11.13** | 12.82 / 17.71 | 2.46 / 2.95 |
| M5.8 | 5.06 | 5.74 / 8.09 | 4.03 / 5.27 |
| M4.9 | 2.37 | 3.30 / 4.14 | 3.46 / 4.44 |
| M5.2 | 3.19 | 4.47 / 5.80 | 3.23 / 9.96 |
| M4.5 | 2.24 | 3.27 / 4.62 | 4.72 / 5.17 |
| M6 | 2.84 | 3.98 / 5.64 | 2.17 / 3.16 |
| M4.7 | 6.80 | 7.45 / 8.64 | 2.30 / 5.84 |
| M5 | 3.07 | 4.02 / 5.46 | 2.19 / 3.09 |

The M7's first proposal left after 0.44 s and the leader's request after 0.64 s, but its certificate took until 2.90 s, and reached a gateway at 3.81 s. Two alerts were late (3.7 and 6.6 s after their qualifying picks), 1,502 nodes were not warned,
23,556 warnings and 19,052 alarms were late, and every surviving receiver heard the M7's alarm after its S wave. Of 234 million datagrams, 25% were relay requests, 17% probes and 16% path challenges.
It was found in the last hour before the release, and is not repaired. [The trace](bugs/disaster-at-city-density.md) has the probable cause.

### One machine

Three alternating runs each, on 32 cores, with 3,000 nodes and 100,000 subscribers unless stated. The host was contended in most. The release 07bd3b8 has the older stand-in.

| Comparison | Before | After |
|---|---|---|
| 07bd3b8 and `a6bc298`, new seed 52417, six quakes: p50; p99, s | 1.80, 1.87, 2.27; 5.07, 3.68, 4.92 | 1.46, 1.75, 1.39; 2.17, 3.32, 2.19 |
| Its two point sources: p99, s | 5.39, 3.56, 6.52 | 2.22, 3.50, 2.56 |
| Alarmed after the S wave, of 552,128 | 24,057; 15,864; 57,438 | 3,239; 11,757; 2,721 |
| Runs that passed | 0 | 2; the second had two warnings of over 2 s |
| 07bd3b8 and `1669618`, seed 41001, three quakes: p50; p99, s | 2.54, 2.16, 2.10; 4.74, 4.30, 3.90 | 1.80, 1.63, 1.58; 2.85, 2.51, 2.27 |
| Alarmed after the S wave, of 277,320; runs that passed | 5,474; 22,850; 16,446; none | 377; 92; 100; all |
| `c0a36f5` and `0a0df7e`, 1,000 nodes, seed 63029, six quakes: first P to the first subscriber, p50; worst, s | 1.00, 1.01, 1.08; 1.10, 1.11, 1.15 | 0.59, 0.60, 0.60; 0.65, 0.66, 0.68 |

The aims were p50 1.3 s (missed), p99 3.0 s (met in five runs of six) and 1.6 s for point sources (missed). The three quakes took p50 1.46 to 1.68 s at `cf51474`, on another day, so they have not become faster since, and may be slower. On one machine the decision is what remains: with the new seed, the version with the alarm took p50 1.26 to 1.60 s, and its delivery 0.13 to 0.18 s.
