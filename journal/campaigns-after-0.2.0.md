# The campaigns with the stricter checker

The real-process campaign had not run since release 0.2.0. These are all runs of both campaigns, with the [stricter checker](bugs/checker-excuses.md).
They shared 5 cores of a 32-core AMD EPYC machine, whose load average was between 25 and 115. The code changed between the runs, so **no row is a whole
campaign of the final commit.**

## Real processes, `--seed 26001`

| Code | Nodes | Beside it | Passed | Failures, by the number of cases |
|---|--:|---|---|---|
| f0a7e1c | 100 | A second job, two operations trials, virtual seeds | 2 of 2 | Stopped with those trials after 5 minutes, because members waited up to 3.7 s for a core |
| c391c97, with a draft of the checker | 100 | A second job, an operations trial, tests | 23 of 46 | Late siren 22, late alert 5, late warning 5, unwarned node 1, expired siren 1 |
| 22846d7 | 100 | The same | 9 of 27 | Late siren 16, slow or late warning 5, repeated siren 2; one case with expired receipts and silent sirens; unwarned node 1 |
| 65d0321 | 90 | A second job, tests | 88 of 93 | Late alert 4 (1.6 to 1.9 s; one also had a slow warning), silent siren 1 |
| 0d6b5fd | 90 | Nothing | 5 of 6 | `weak-boards/partition`: an alert after 1.71 s |

The three middle rows cover all 149 cases. The fourth has the 76 that had not run, and repeats the 17 that had failed with more than a late siren. The last
repeats the five failures of the fourth, and adds `disk/wiped`. No run lost or doubled a pick, had a false alert or left an ID unlinked. The check of
uploaded picks on a lost disk worked only in the last run.

From 20 members a core, the simulator runs ordinary nodes at the lowest priority. With 100 nodes on 5 shared cores they starved, which is why the later rows have 90.

| Failure | Cause |
|---|---|
| `weak-boards/partition`, 1.83 s and then 1.71 s on free cores | **Open, and not traced.** Role holders have a tenth of a core in a fresh partition. It has no test, because it runs in real time. |
| `committee-3/pause-45s-before`: 73 nodes were warned after 6 to 20 s, and one never | Starved nodes waited long before they acted on an emergency certificate. The mesh has shortened that wait. The case passed with 90 nodes, before that change. |
| `aggregator-3/pause-45s-after`: a siren started after 46 s | The node was paused 0.18 s after its receipt, apparently between its check of the expiry and the start of the command. It cannot exclude that. |
| `disk/old`, `disk/killed-while-writing`: five nodes sounded twice | In the four that were examined, the disk was copied or the node killed 0.54 to 0.6 s after the siren, evidently before its record was complete. |
| `pick-age/heal-31s`: three receipts at 30.6 s, and four silent sirens | Probably starved nodes. None of them sounded after the expiry. |
| `cancellation/during-updates`: two unwarned nodes. `pick-age/resume-29s`: a silent siren | The checker was wrong: a cancellation overtook the alert, and a version had 22 ms left. |

## Operations

| Code | Trial | Result |
|---|---|---|
| c391c97, one trial at a time beside two jobs of the above | `upgrade` from 0.1.0, seed 8406 | **3 of 34 quakes missed**, and an alert after 1.60 s |
| | `upgrade` from 0.2.0, seed 8406 | Passed |
| | `long-partition`, seed 8406 | **One side gave no alert for 1 of 42 quakes**, and one after 4.5 s |
| | `mixed` and `move-witness`, seed 8406 | Failed wrongly: a warning from before a move did not count |
| | The seven other named cases | Passed |
| 3b62398, three trials at a time, and tests for the first 8 minutes | `mixed`, seed 8406 | Four alerts after 1.5 to 2.2 s |
| | `mixed`, seed 8408 | An alert after 1.62 s, three slow warnings and a siren after 1.1 s |
| | `upgrade` from 0.1.0, seed 8408 | An alert after 1.56 s; no missed quake |
| | `mixed` 8407, `upgrade` from 0.2.0 8407, `long-partition` 8408, `move-witness` 8406 | Passed |
| 0d6b5fd, alone | `mixed`, seed 8406 | Passed: 51 quakes, and the slowest alert after 1.33 s. The totals in the docs omit this trial. |

- The three missed quakes came while all three associators still ran 0.1.0, the first before any node was upgraded. So that release's detector missed them.
- The side without an alert had 11 nodes, of which exactly four picked the M4.15 in the coda of the previous quake. This is open.
- Around the late alerts of the second group, a member waited 1.2 to 3.1 s for a core within 4 s. Only `mixed` 8406 was repeated on free cores.
- An earlier run of `mixed` with seed 8406 had missed a quake. None of the three runs here did, and the cause is unknown: the seed does not fix the keys, and so the roles.

### The whole campaign on one commit

At 4009c3f, `--seed 9406 --jobs 18` with release 0.2.0 as the previous one, and the `upgrade` from 0.1.0 beside it, on 32 cores without other work
(load about 24 to 30). 11 of 18 trials passed, and the upgrade from 0.1.0 failed. None of the failures is traced yet.

| Trial | Failure |
|---|---|
| `reset-lost-committee`, `restart-before-switch`, `mixed` 9406 and 9410 | One alert each, after 1.56, 2.10, 1.85 and 1.64 s |
| `long-partition` | Four late alerts, the slowest after 7.38 s |
| `mixed` 9412 | An M4.3 had no alert. Eight `invented_evidence` violations; the first cites a pick that node-17 made 6 s after its revocation began, during a partition, so the history may lack it. |
| `mixed` 9413 | One siren started 37.5 s after its node had received the alert, 0.1 s before that node logged the later versions together, as it would after a pause. |
| `upgrade` from 0.1.0 | 2 of 34 quakes missed, and an alert after 1.52 s |

The `invented_evidence` was [an error of the record](bugs/operations-record-omitted-revoked-picks.md). Two of those seeds then ran with the repaired record, on a
machine with a load of about 50:

| Code | Cores | Trial | Result | Longest wait for a core in a quake's 4 s |
|---|---|---|---|---|
| a404307 | 4 for both | `mixed` 9412 and 9413 | 16 of 113 alerts late, up to 2.63 s; seven slow sirens and two slow warnings; no other failure in 105 quakes | Median 2.1 s, and at least 1.7 s at each late alert |
| 723618e | 5 | `mixed` 9413 | Passed: 51 quakes, and the slowest alert after 1.18 s | Usually 0.2 to 0.8 s |

A trial averages 1.7 cores, so the 18 jobs above had about as few as the first row. The missed quake of seed 9412 did not recur.

## Virtual time

Of the first 100 seeds from 3,000,000,000 with 30 or 80 nodes, five failed when that range was added: 3000000019, 3000000105, 3000000106, 3000000113 and 3000000125.
All five have wrong clocks, and in the last four, 25 or 40% of the nodes are off by an hour or a day. `tests/mesh/failing_seeds.txt` lists those that still fail.

## A storm

`examples/city-storm.toml` with `share = 0.21` in place of `count = 8000`, at 3b62398 with `--nodes 500 --nodes-per-process 50 --site-delay 0.2 --seed 26002`, passed in 85 s.
The alert left after 0.33 s, and all 2,243 picks were catalogued.

## The final runs

All at 589d6cd on 32 cores, except the virtual seeds, which ran at ea05696 with the same mesh, detector and checker. [The manual](details/campaigns.md#results) has the totals.

| Run | Beside it | Result |
|---|---|---|
| Operations at 746c897, 7 jobs | Virtual seeds on all cores | Stopped after 5 minutes without a verdict: members waited 2 to 3 s for a core |
| Operations, `--seed 9406 --jobs 7`, and the upgrade from 0.1.0 | Virtual seeds: on all cores for the first 4 minutes (waits of 1.4 to 1.9 s), then on 10 to 18 (0.1 to 0.5 s when sampled) | 14 of 18. `mixed` 9410 and 9411 had three late alerts in those 4 minutes. 9412: [no alert after a restart](bugs/restart-drops-a-saved-pick-from-the-quorum.md). 9413: a restarted node logged a lower version. The upgrade from 0.1.0 failed, and that from 0.2.0 passed. |
| Real processes, `--seed 26001 --jobs 8` | Virtual seeds: on 18 cores for the first 4 minutes, then on 5 | 142 of 149. Five failed in those 4 minutes: `partition/no-roles-before`, `partition/provider-before`, `no-quorum/three-nodes-before`, `committee-2/pause-45s-after` and `associator-3/pause-45s-after`. Later, `weak-boards/partition` and [`storm/catalog-killed`](bugs/dense-backlog-becomes-events.md) failed. |
| Those five again, 3 jobs on 16 cores | Virtual seeds on the other 16 | All passed |
| The storm with 3,000 nodes | Nothing | Passed. The alert left after 0.44 s, and all 13,203 picks were catalogued. No larger network was tried. |
| The history tester's (a model) own load and checker: three networks of 18 nodes | The operations campaign | No violation outside the documented exceptions, and 22 of 22 mutations detected. It covers no NAT, PostgreSQL or mixed releases. |
| The 424 regression seeds | | All passed |
| New seeds at b2bc36c, before the last changes | | 1,150 of 1,154; [the four failures](bugs/four-seeds-with-several-faults.md) |
| New seeds at c7abebb or just after, before a wait was undone | | 466 of 466 |
| New seeds at ea05696 | | 2,989 of 3,000; [the 11 failures](bugs/eleven-new-seeds.md) |

## Protocol 2

At `13b5362`, all 400 new seeds from 93,000,000 passed, with the verdict on strong shaking and the stricter rules on second IDs and reconnections. At 07bd3b8, 7 of 2,750 comparable seeds had failed,
so 400 cannot show a gain. Of the 438 recorded seeds, [one alarms late](bugs/cut-off-after-the-first-version.md). On earlier commits of protocol 2, 3 of 425 new seeds failed, and each passed later.

An independent check ran the production commands on 16 nodes under 30 kinds of fault, three times. All 1,276 saved picks reached the catalog once, and all 67 timed alerts left within 1.21 s. Sirens repeated
after replaced disks, and after a kill of every process at the instant of an alert, which also gave a second ID. It found three regressions, all since fixed: CAP messages lost at a gateway's restart, a siren that
repeated after a kill within a second of its command, and cancellations up to 22 s late after a restart. It did not cover the alarm's invariants, the page, push, NAT, checkpoints, stolen keys or PostgreSQL.

Seed 91105 of `virtual_campaign.py --operations` failed with `no_quorum` on an earlier commit. A pick had counted at the position to which its node moved 1.2 s later, which is fixed.

## With the warning first, and one timeout

At `884ffe3`, 3 of the 441 recorded seeds failed. Two were due to the [score of separation](separation-score.md), and in 44165 paced roster downloads starved the associators. All three were repaired.
At `2f06fb0`, 199 of 200 new seeds from 94,000,000 passed. In 94000028, an aggregator of each cell is paused and links are impaired, and one associator is warned 16 s late. It fails alike at `35d4933`, and is not traced.

The independent check was repeated with the production commands, on 14 to 18 nodes. With 4,400 page streams, two browsers and 40 push subscriptions, and gateways killed, hung and drained, both invariants of the alarm,
cancellations and durability held in three runs. Two runs under eleven kinds of fault showed only documented limits: seven picks whose every copy was destroyed, two second IDs after mass restarts, and six sirens that repeated on new disks.
It found two regressions, both fixed: three witnesses' keys could forge an alert at 203 of 209 members after one lost probe, and a long rupture got a second ID.
It did not cover upgrades of PostgreSQL, host reboots, CAP references or over 200 real processes.
