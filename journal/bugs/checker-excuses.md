# The history checker excused broken promises

**Found by:** an audit of the checks, and an independent review of the first repair (both by models). The reviewer read the source at
f0a7e1c, and confirmed 18 of the 47 excuses of this file and [the operations campaign](operations-campaign-excuses.md).
A second reviewer judged what remained at 6f48007, partly with doctored histories, and confirmed 24 of 39. The column "Review" has the latest verdict.
The last two sections list the later changes and [the gaps that a third reviewer found](#after-the-third-review).

**Symptom:** A lost pick, a false catalog event, a silent siren or an unwarned node could pass. The first repair also made two checks kinder.

**Cause:** The first version of the checker made these allowances, and they were never narrowed.

**Fix:** The first table. **Cost:** Every real-process case now runs sirens, which takes CPU time during its quake.

**Test:** `tests/checker/test_excuses.py` and `test_promises.py`.

## Removed or narrowed

The reviewer confirmed none of these.

| Excuse | Now |
|---|---|
| Virtual runs hid each version that only revoked nodes received from every verdict. | Only linking ignores it, which the reviewer confirmed. A revoked node's receipt also is no departure of an alert, and postpones no merge. |
| The go-live report excused a missed quake by any depth over 15 km. | No depth does, so [a small deep quake counts as missed](go-live-confirms-false-alerts.md). |
| A virtual node's picks were dropped for 5 s after its start. | For 0.5 s. New nodes of `--operations` start up to 1 s before a quake, not 5.5 s. |
| A pick on a lost disk could be missing after its upload. | It must be catalogued if a receipt for the whole log followed it. |
| The catalog could have one extra event for each quake without an alert, by count. | Each must match its own such quake within 3 s of origin time. |
| Version order began anew after a kill. | A restarted receiver may get its last version again. Only a lost disk excuses an older one. |
| A kill within 0.5 s excused a silent siren. | Only if it follows every receipt, and the node cannot catch up before the expiry. |
| A siren had no deadline and no age limit. | It is due 1 s after the receipt, and at most 0.5 s after the alert's expiry. |
| Only four families of the real-process campaign had sirens. | All have. |
| A brief fault restarted the 60 s for linking. | It only suspends them. |
| Separate losses of the committee's majority were added up to the 0.2 s that excuse a second ID. | One loss must last that long. It never excuses two IDs from one regular committee whose majority was not restarted. |
| A connected receiver had 5 s after the first. | 2 s. |
| A returning node had 10 s. | 4 s. Seed 2018 then failed, with a node that waited 9.2 s after a partition healed, and the mesh was repaired. |
| A returning node was excused if the first receiver had been killed, or if it was quarantined or moving. | Any member that has the alert and no outage counts as its source. Only enrolling nodes are excused. |
| A cancellation at any time excused a returning node. | Only one on its side before its deadline does, and only for a warning that never starts. That now also excuses a connected receiver: two nodes failed wrongly because a cancellation overtook the alert by 0.1 s. |
| A seed had at most two kinds of fault, few wrong clocks and only late aftershocks. | From seed 3,000,000,000 on, it has three or four faults, up to 40% wrong clocks, and aftershocks from 10 s. |
| A subscriber was excused by any fault of its gateways, and had no deadline after its own. | It is due once its gateway has caught up and it has had the time to reconnect. |
| Gateways had to be warned only in virtual time. | Also on real processes. The operations campaign observes each through its own subscriber. |
| Quakes under M4, or over 50 km away, needed no alert. | Any quake with a qualifying pick must alert within 1.5 s. |
| Nodes within a radius of 1 km needed no alert. | They must alert for an M5 or more within 20 km of the hypocenter. |
| A restarted node's pick did not qualify. | It does if it was saved before the kill, on a disk that survived. |
| "One wave" was tested only for pairs. | One source must also explain the four arrivals, within the same 1 s. |
| A verdict that checked nothing passed. | Each campaign on real processes fails a run that did not exercise its verdicts. `simulate` prints `none`, not `pass`. |

## Excuses that remain

| Excuse | Review | Why the promise cannot apply, or what is still unchecked |
|---|---|---|
| A receiver that is killed before linking is due need not see the link. | Confirmed | The process that held the duplicate is gone. |
| A kill within 0.5 s of a siren, or a lost disk, excuses a repeat. | Confirmed | Running a command and recording that cannot be atomic. |
| A pick does not qualify if its node fails within 1.5 s, or if it fits no wave. | Confirmed | Promise 3 needs reachable neighbors, and promise 2 one wave. It [qualifies again](#after-the-third-review) when the node returns. |
| An alert has left when its first receiver outside the committee has it. | Confirmed | Its departure was no later. |
| A subscriber that was down until the expiry, and an enrolling node, need no warning. | Confirmed | No warning may start later, and the roster lacks that node. |
| The 30 s apply to the first four picks. Drills have no evidence. | Confirmed | Those four trigger the alert. A real quake that is sent as a drill fails as missed. |
| Quarantined, moving and enrolling nodes do not count toward an expected alert. | Confirmed | The roster excludes them, or has another position. |
| A pick on a lost disk may be missing before its upload. One just before a kill may be unknown or unsaved (within 5 s, unless the disk had a fault). | Confirmed | There is no other copy, and promise 1 covers saved picks. |
| Promise 5 counts dead nodes and only lasting partitions. | Confirmed | Picks can cross a shorter partition. Promise 2 checks all evidence. |
| A member that cannot receive counts as offline. Gateways have no P arrival. | Confirmed | It completes no round trip, and they have no sensor. |
| A second ID passes if the committee's majority was out of reach for 0.2 s within the 4 s before it, also through crashes or pauses. | Narrowed since | The others cannot tell this from a partition in which the majority has issued an ID, and promise 3 makes them alert ([proof](../../docs/consensus.md#when-a-second-id-is-unavoidable)). The 4 s are the confirmed time to catch up. An ID that is first received as merged or cancelled has no known time of issue, so any loss since the first P excuses it. Nobody may be warned twice, and the IDs must be linked. [Two later changes](#after-the-third-review) narrowed the rule to the proof. |
| A version that arrives in its last 0.5 s need not sound. | Confirmed | The node needs time to start the command, and may not do so after the expiry. |
| A restarted receiver may name its warning after another ID of the quake. | Not confirmed | The recorded name is that of the mesh or client process, and reaches no resident: a siren and a gateway map it to their stored warnings. The siren verdict spans restarts, and so does the check of each subscriber whose gateway restarts. A restarted subscriber is a new client. The mappings are tested by `test_restart_does_not_repeat_a_warning_but_can_cancel_it` and `test_second_id_joins_its_warning_although_the_source_has_not_seen_every_version`. **No campaign checks a gateway's own outputs across a restart.** |
| A node or gateway with an outage is due after 4 s of contact, so one that returns in the last 4 s of an alert is excused. A subscriber gets 4 s more. | Confirmed | A node cannot notice the end of a dropout. It gets a digest every 2 s, and must then fetch and check the certificate. |
| A member that cannot send need not act on an emergency alert until it can. | **Removed** | It now acts on [its replicas' word or two signatures](aggregators-vouched-for-a-forged-alert.md), and is due every alert. |
| Below M4, only picks from 0.1 s before to 1 s after the true P wave qualify. | Narrowed since | A later one is not that wave's arrival within the tolerance of promise 2. Most nodes do not feel such a quake, so a window of seconds would make noise a quorum. |
| Noise may be among the four picks, if three of the six are a quake's. | Confirmed | Promise 2 asks for arrivals that are consistent with one wave, which is now checked with a common source. No node can know the cause of its pick. The common source adds little: it rejected 9 of 150 random quorums in a square of 10 km, and none in one of 2 km. |
| Nodes within a radius of 1 km are never timed, and need not alert under M5 or beyond 20 km. | Not confirmed | A bus triggers such a group too, and the brief forbids an alert for that. **An open bug:** in `test_quorum_within_one_noise_footprint_alerts_in_time`, an expected failure, 13 of 30 nodes pick an M4.0 and nobody is warned. From M4.3, that network alerted within 0.83 s. |
| If a test on real processes measured shared cores, an alert, warning or siren may be overdue by up to 3 s. | Narrowed since | Real nodes do not wait for each other's processor. The measure is a second in which the cores were over half busy, or in the operations trial a member that waited 0.05 s for a core during a quake. That usually holds in CI. `simulate`, the campaigns and all virtual runs excuse nothing. |
| An ID that only revoked nodes received needs no link. | Confirmed | The network cannot link what it never saw. |
| A cancellation on a receiver's side before its deadline excuses a warning that never starts. | Confirmed | A node that has the cancellation first must not sound. |
| [Failed links and a partition together](history-omitted-a-split.md) count as a further partition. | Confirmed | No path is left. |
| No verdict covers the S wave, or whether a version alarms. | Not confirmed | Neither is among the five promises, and no network can beat the S wave above a shallow quake. `alarms.csv` measures both. [Late alarms](late-and-needless-alarms.md) are **an open bug** with expected failures. |
| Virtual runs have no log, catalog, subscriber or siren. | Not confirmed | **A gap in coverage.** Only the campaigns on real processes check those. |
| The consensus invariants use the product's `is_same_quake`, and excuse killed members and resets. | Confirmed | They only add to the history checker, which judges every delivered ID against the true quakes. |
| Percentiles omit absent alerts, and a virtual seed without a qualifying pick passes. | Confirmed | An absent alert fails its seed, and a side without a quorum is a valid test of promise 5. Each percentile states its count. |

## Tried

- **Recording uploads in a subclass of the pick log.** The node called the base class's method, so the rule on lost disks never applied on real processes, as
  the second reviewer found. The call now goes through the instance, and `test_history_records_which_picks_of_a_lost_disk_were_uploaded` covers it.
- **One cancellation time for all receivers, and revoked nodes' receipts in every verdict.** A second reviewer (a model) showed with doctored histories that
  these passed a warning 23 s after a cancellation, an unwarned node beyond a partition, an alert after 2.6 s and a merge after 77 s. All four fail now.
- **Failing a true alert with two noise picks among its first four.** Of the first 133 recorded seeds, six have one (21640, 22994, 28039, 28377, 51132
  and 1004751). Each such quorum fits one source, so it keeps promise 2. The virtual campaign counts them.

## After the second review

| Excuse | Now |
|---|---|
| A siren could start up to 0.5 s after the expiry. | The tolerance is removed. The node [starts none in the last 0.25 s](siren-starts-late-after-a-pause.md). |
| A loss of the majority excused a second ID at any later time. | Only within 4 s. |
| A quorum of only late picks was not timed. | From M4, each node's first pick until 2 s after its S arrival also qualifies. |
| Tests on real processes ignored any late alert, and warnings and sirens overdue by up to 3 s. | All three fail on idle cores. On shared ones, an alert has the same 3 s. |
| A run with `--lost-host` could pass with unchecked members. | It does not pass. |

The stricter rules found no new bug in 163 stored histories of regression seeds, 74 of which had a second ID, or in three operations trials. In those
seeds, a loss of the majority always reached into the last 0.25 s before the second ID. The late picks added 17 deadlines, all of which were met.

**Not tried:** failing the real-time tests on busy cores. With two cores for each operations trial, 16 of 113 alerts were late. One of those
seeds passed on five cores.

## After the third review

A third reviewer (a model) crafted eight incorrect histories that passed at 342a5c7. None came from a run of the product.
`tests/checker/test_checker_gaps.py` has a test for each. Those of the five repairs failed before them.

| Gap | Now |
|---|---|
| A pause within 1 s of a node's only receipt removed its siren's deadline. | The 1 s start again when the pause ends. |
| A siren's expiry was the latest of all versions, also those that the node never received. | Only the versions that it had received count. If it has no recorded receipt by then, all still do. |
| A kill at any later time excused a pick that was never saved. | Only one before the node has run for 5 s without a pause. An older test's kill moved from 9 s to 4 s after its pick. On a node whose disk had a fault, any later kill still does, because the history lacks the times of disk faults. |
| The operations campaign did not use its final reading of `picks_total`, which was under 5 s old. | It takes a reading 10 s before its first check. |
| On shared cores, the 3 s of tolerance did not limit an alert on a quorum of late picks. | They limit every late alert. |

The other three changed the verdicts of virtual runs, and were closed later. All 424 regression seeds passed the stricter rules, on release 07bd3b8's mesh.

| Gap | Now |
|---|---|
| A second ID passed if only the first ID's first receiver, an ordinary node, was cut off for 0.2 s. | Most members of one committee must have lost the other's majority. |
| A loss of the majority excused a second ID even if its committee had received the first. | Not if half of its members had held the first ID for 1.5 s, without a restart. Every majority then includes one of them. |
| No alert was expected from a quorum that was offline or split at its picks, or lost a node for 0.1 s. | The end of each fault qualifies the live picks again. The alert is due in 5.5 s, the 4 s to catch up and the 1.5 s of promise 3, if the quorum stays connected and its picks live for that long. |
