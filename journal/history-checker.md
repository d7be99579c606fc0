# Judging a run from outside

## Problem

A checker that shares the detector's quorum code passes the detector's mistakes. This one imports only the station type and
the time format, which a test enforces, and has a broken history for each promise. The difficult part was deciding what
the promises demand while reachability changes.

## Rules, and the versions that failed

| Question | First version | What showed it wrong | Now |
|---|---|---|---|
| When does an alert leave? | At the first receipt outside the committee | On a side whose only other node was offline, that node's receipt 45 s later counted | A side with no other reachable node counts the committee's own receipt |
| When did a pick truly arrive? | Its time minus the injected clock error | Nodes correct large errors from their peers, so a correct alert was judged false and its quake missed | For errors over 1 s, whichever of the two readings is nearer to the recorded emission |
| Which pick qualifies? | The first to complete a quorum that stays up for 1.5 s | With the leader among the first four nodes and then killed, it came after the alert | The verdict keeps that rule, since a quorum that dies may never have sent its picks; `truth.json` gives the literal one |
| When is a second ID allowed? | | | Only if the first receiver of one ID could not reach a majority of the other's committee |

Whether an alert is expected is computed from true arrival times and not from picks. Otherwise a picker that never
triggers would excuse every miss.

## Faults in the middle of agreement

A timed kill rarely lands inside a round of 30 ms. A member now stops itself after sending a chosen message. Applied to
several members, that turned out to be a rolling failure: each successor dies at its own first vote, and each takeover costs
about 0.5 s. It is harsher than losing them at once, so both variants were kept.

## What it found

- Probes that fed on the CPU delay they caused, until a 1,000-node run stopped alerting.
- A second event from 26 s old S picks, when liveness changed after the quake.
- Alerts on picks 31-33 s old, after all clocks stepped back by 20 s.
- A second M5 quake 12 s after the first, with a third of the nodes dead, missed or alerted 14 s late.

Its first finding, seven lost picks, was a defect of the simulation: each dropout was applied twice and never ended. With nine
runs at once on ten busy cores, seven alerts were late that were in time with five, so reports now give `cpu_saturated_s`.

## Review against the definitions

Each rule was compared with the text of the promises, in both directions. The changes altered no verdict on 132 recorded
virtual runs, and each has a history in `tests/checker`.

| Rule | Defect | Now |
|---|---|---|
| Delivery to nodes | Only measured, so a node that never warned passed | `unwarned_node`, if it stayed connected for 5 s |
| Saving | A build that acknowledged nothing passed promise 1 | `unsaved_pick`, unless the node was killed afterwards |
| Catalog events | A second ID that only the catalog had was ignored | At most one for each quake without an alert |
| Merge deadline | Any later dropout of one issuer restarted the 60 s | Only issuers that were down while the IDs were issued count |
| Mutually reachable | A pick made during a dropout never counted, though one made across a healed partition did | It counts once the node is back, unless it restarted |
| Leaving | After healing, the receipt had to be on the former side | The first receipt outside the committee counts if that member stayed connected to the side |

Since the mesh can cancel refuted events, cancelling a true quake without an order is also a violation.

Kept, with the reason:

- **One noise pick among four** passes, because promise 2 asks only that the times fit one wave. Two make a false alert.
- **A partition that begins between the qualifying pick and the alert** gives each side its own qualifying pick. The first
  quorum may never have exchanged its picks. A side that the alert did not reach must still alert in time.
- **Fragments** (seeds 42220, 46381, 48793, 4830: 4 to 9 nodes) had a quorum of true P picks beyond one footprint and 45 s
  of connection. They break promise 3. The detector refused them with perfect liveness too, so the rule was the cause.
- **An M4.2 or M4.3 aftershock in the coda of an M7** (28679, 43082: 0 and 5 P picks) has no qualifying pick and breaks
  no promise. It remains a missed quake, because `expect_alert` may not depend on picks.
- **Enough neighbors** include nodes that pick later, since waiting for evidence counts against the limit.
- **Below M4** the time limit is not judged. Promise 3 names no magnitude, but four picks among 38,000 nodes are noise.
- **A second ID** is excused if three members had outages at any times between the first P and that ID, even apart. When a
  restarted member may vote again cannot be seen from outside. A second warning or a missing link still fails.
- **All clocks stepping back by 20 s** is a valid case: no node restarted, so monotonic time gives each pick's age.

The virtual campaign's allowance of 0.5 s for each serial committee failure was rejected. Neither the promise nor the
targets have it, it counted Wi-Fi dropouts as failures, and the same runs failed on real processes.

## Test changes that followed failures

`tests/mesh/test_misleading_members.py` restores all three conditions.

| Change | Finding |
|---|---|
| A roster test went from 20 to 40 nodes | It hid a product fault. With 20 nodes and no roster change, two evidence picks came from a burst 3.2-3.4 s before the P-wave. Seed 40151 had four, 1.0-1.9 s early. |
| Sensors stay quiet at the end instead of stalling | Reasonable for settling, but the second ID was a product fault, and the condition was left untested. It did not recur in 100 virtual runs with 50-100% of the sensors stalled, or in two real runs. Its cause is unconfirmed. |
| Revoked nodes are disconnected | A revoked node's own receipts should not be judged, but disconnecting it emptied the test of a revoked member that keeps running. No fault was found: 78 random runs of up to 80 nodes passed with them connected. |

## Weak boards

A CPU quota lets an idle process run a short burst at full speed, which is all that an alert needs. A SIGSTOP duty cycle
delays even a process with no work. Neither was built. The node instead sleeps before each output until its CPU time,
stretched, has passed, while its datagrams in transit still arrive on time.

The first disk faults overrode methods of the pick log, and four cases passed with no fault applied: the recorder calls
those methods through the base class. A build that acknowledges before writing also passed, which exposed it. The faults
now sit at the SQLite connection, and that build is a test.

## Review of the mesh with stolen keys

Reading the mesh for what an ordinary member can make others do found four faults that no campaign covers, since all
their members are honest. The first three are fixed and in `tests/mesh/test_stolen_keys.py`.

| Keys | Effect | Cause |
|---|---|---|
| Ten | A connected gateway delivered a forged alert after 1.3 s | A vote could name the gateway as the leader of an unknown epoch. Members answered each with a heartbeat to it and exhausted their rate limit there, so the majority seemed to be missing. |
| One | 115 ballots in 5 s | A vote could name the real leader as that of an emergency epoch, which disqualified it. |
| Ranks 4 and 5 of a role, while one holder is offline | A false regular alert | Rank 4 withheld acknowledgements. It was still believed, and its suspicion made rank 5 a holder too. |
| Ten adjacent, sending random picks | A false alert, or none for a true M5.5 | **Not fixed.** Random picks fit a wave by chance. In the suppressions examined, that wave lacked signed evidence and was not issued, but the detector kept it and did not report the true one. |

`uv run python -m benchmarks.forged_picks --nodes N` measures the last, on 40 seeds citywide:

| Nodes | 40 | 100 | 200 | 400 | 1,000 |
|---|--:|--:|--:|--:|--:|
| False alert within 4 s | 23 | 9 | 11 | 1 | 0 |
| No alert 8 s after the first P | 11 | 5 | 1 | 0 | 0 |

A longer attack was not tried. Limiting each member to one pick a second at the aggregator looked like the fix. On 40 other
runs with 40 or 100 nodes it took the suppressions from 8 to 0, but the false alerts from 16 to 27.

Two suspicions were not confirmed. No true quake of M3.2 to M4.1 was cancelled in 64 runs with restarted role holders, a
roster change, a clock step or silent sensors. Revoking a node of the evidence neither blocked nor undid a cancellation.

## Review of the test changes

Between `77327ba` and `0295de2`, no existing assertion, limit or seed was weakened. These changes made a workload or a
measurement kinder:

- `examples/many-quakes.toml` spaces its quakes 40 s apart instead of 35 s, because those in a coda were slower. The late
  alert of `aftershock/12s` is the same weakness.
- With eight or more hosts, the catalog's host runs no nodes. Role holders share a process with fewer nodes.
- `cpu_saturated_s` is the mean over hosts instead of the sum, and the picks of a lost host are believed.
- The pick generator has amplitude updates, which the rule uses. Only those of bursts and quakes follow the waveform generator.

`oldest-pick` chose its four nodes from true arrival times. With seed 9173 one of them never triggered, also when its waveform
was replayed alone, so the case demanded an alert from three picks. A stale case could have passed for the same reason. The
nodes are now chosen among those that trigger; the seeds, ages and expected results are unchanged.

## The campaign at twice the concurrency

At commit `728462f`, with `--seed 9311 --jobs 16` on 32 cores, 129 of 138 cases passed. Nine were late, at 1.7 to 7.9 s, and no other
check failed. Six of the nine started together, so their quakes coincided. CPU use peaked at 91 to 95% in all nine, although
`cpu_saturated_s` was 0. All nine passed at `d468863`, which has the same source, with the same seed and `--jobs 5`. The cause
was contention between independent runs.

## Triage of the remaining late seeds

Each late side was compared with one detector that gets every pick of that side at once, with perfect liveness. If that is
slow too, the rule is the cause. Otherwise the first message of each kind shows the slow stage. At `d468863`:

| Slow stage | Seeds | Evidence |
|---|---|---|
| Decision rule | 2278, 26675, 29122, 80761, 82230, 86261 | The single detector needed 1.1 to 1.5 s, or never decided |
| Aftershock with a third of the nodes offline | 23871, 25988 | Four true picks, then a wait for the fifth or sixth |
| Competing ballots | 20172, 27728, 85157 | A second or more passed between the believed proposal and the certificate |
| Failover and liveness | 44348, 44575, 70159, 88644 | The single detector needed 0.7 to 0.9 s, and the mesh 1.5 to 2.2 s |
| The checker | 26777, 48793 | See below |

| Seed | Question | Decision |
|---|---|---|
| 48793 | Must four true P picks alert if two are 0.89 km and 1.26 s apart? | No. The qualifying pick completes promise 2, which includes one wave, and the quorum check would have rejected these picks as evidence (limit 1.15 s). No product could pass both checks. They now share one predicate, with the limit unchanged. The earlier review, which kept this seed, was wrong. |
| 26777 | When does an alert leave a side of four nodes that are all its committee? | When a node that has rejoined the side receives it. The checker saw that such nodes existed, and then ignored their receipts. The limit still applies to that receipt. |
| 28679, 43082 | Is an M4.2 aftershock 36 s after an M7 promised, if almost no node picks it? | Yes: the target is no missed M4+, and the P-wave is visible. In its first second, its RMS over the coda's is 0.22 at the median node on all three axes, 0.5 to 0.6 on the vertical, and 2.2 on the vertical's second difference. |

The quorum search kept only two nodes of each site to bound its cost. With times, the third can be the only one that fits, so
it now prunes by the number of sites that remain.

## The cost of a virtual seed

The aim was a quarter of 16 core-seconds, with every history unchanged (compared by a digest of the picks, the receipts and the
final random state). The guesses were repeated signature checks and the checker; they take 1% each. A sampling profile of 12
seeds was flat: waveforms and picker 24%, detector 7%, link keys and tags 7%, garbage collection 4%, and the rest in the
simulator's and the mesh's work for each datagram, with no function above 3%. **The aim was missed: the gain is 1.5 times.**

| Change | Gain by itself | Kept |
|---|---|---|
| Pick 1 s blocks, and compute when a 40 ms block would have given each output | Picking fell from 24% to 15% of a run | Yes |
| Collect garbage only between seeds | 4% | Yes |
| Meter traffic and CPU time only in the benchmarks that report them | About 3% in the profile | Yes |
| Debian's Python 3.11 instead of a build without profile-guided optimization | 28.2 and 27.1 s became 23.1 and 19.0 s (4 seeds, run side by side) | Used for the campaigns |
| conda-forge's Python 3.14 | 20.2 and 18.0 s, with the same digests | No: little more, and another environment |
| Compile the mesh and picker with mypyc 2.5 | None measured. The compiler crashed on one module, and the compiled picker raised a `TypeError` that the source does not | No: it would test another program |
| Memoize link keys, which both ends derive | At most 2.4% in the profile | Not built |
| End a run early when nothing is pending | About 15% | No: late second IDs occur in that interval |

A second attempt aimed at another factor of 2, from 7.9 core-seconds, and **gained 7%**. The profile was still flat. Runs minutes
apart differed by more than any change, so the variants below ran at the same time on the same cores (6 seeds).

| Variant | Core-seconds | Kept |
|---|--:|---|
| Before | 105.8 | |
| msgspec structs for the values of each datagram, and no work for empty effects (30 digests unchanged) | 98.0 | Yes |
| That, with mimalloc | 103.6 | No |
| That, with Python 3.15 and its JIT compiler | 96.3 | No |

Sharing results between nodes was not built: signature checks take about 1%, and link keys 5%, of which half is repeated.

## Sirens and lookups

A receipt showed only that a node was told. The siren has its own state on disk, which no campaign used, and a restart excused
any second warning. With `sirens = true` every node runs a real command, which appends its own record. A second sounding is
excused only by a destroyed disk, or by a kill within 0.5 s of the first.

The catalog was only listed. Each ID is now also requested, and must find the survivor. For late picks, `refined` alone proved
nothing, because an event whose nodes were all online is refined too. That case also requires more picks than the online
nodes made (100 against 39 online nodes in its first run).

## Changes to the simulators by the product's authors

| Change | Finding |
|---|---|
| A weak board sleeps every 30 ms instead of 2 ms, and its clocks and outputs are shifted by the remainder (`331413d`) | Accepted. Cold caches had made a tenth of a core 26 times slower. No datagram or receipt is earlier than at a tenth of the speed, except that, as before, work between a wake-up and the first clock read is paid from idle time. Results before and after are not comparable. |
| A virtual host's intact disk keeps certificates, as the real log does | Accepted with a write time of 0.2 s. As proposed, the write was instant, so no kill could lose it. |

No assertion, limit or seed that existed at `d468863` was weakened up to `a52e0dd`. One newer test, of the aftershock in the
Pleasant Hill coda, went from six aligned picks and no stray one to seven and one when the picker's threshold was lowered.

## Regressions that the seed list caught

A change of timing reshuffles a run, so a seed can pass without its fault being repaired. The repairs of the two duplicate IDs
were therefore checked on the commit where they had failed.

| Seed | Violation | Cause |
|---|---|---|
| 21101, 27728 | Late, 2.3 and 3.1 s | A revoked member still answered, so the regular leader counted a majority and competed with the emergency leaders |
| 6780 | Late, 5.5 s | An emergency leader with one-way links chose members to which the associators sent no proposal |
| 42267 | Late, 1.55 s | A prepared leader waited 0.25 s for a fourth promise |
| 80627 | Two IDs | Two emergency epochs shared only two members |
| 400060 (1 of 210 new seeds) | Two IDs | A late promise brought an uncertified ID, which the leader issued beside its own |
| 21360, 3953, 20956 | Evidence from a burst | Changes of the rule, and for the last, the first weights in the choice of evidence. The final weights were tuned on 3953, 20956 and 1007031, so those passing says little. |

## The paused subscribers

The run on 20 machines first failed with two unwarned subscribers. Both had been paused with their host from 3 s before a quake
until 42 s after it, when promise 3 forbids a warning. No scenario can pause a subscriber, so the check had never considered its
own outage. It is now excused only if one outage lasts from the first P until 30 s later; after a shorter one it must catch up.
The same records were judged again, and the run was not repeated.

## Six picks of evidence

Alerts gained up to two distant picks after their four. No checker rule changed with that, but three became looser.

| Rule | With six picks | Now |
|---|---|---|
| Any four picks form a quorum | 15 subsets instead of one | The first four |
| The newest four are fresh | Two stale picks would pass | The first four |
| A side lacks a quorum from the earliest pick on | A longer interval, which fewer partitions span | From the earliest of the first four |
| An alert is true if the quake caused three of its picks | Three picks of noise can pass, instead of one | Kept: three nodes still prove the quake |

The five seeds that the change repaired (21640, 22994, 28039, 85332, 1004751) **still have two or more burst picks among the first
four**. They pass because of the further picks. The virtual campaign therefore counts such runs separately.

## The catalog's merge deadline

The catalog was read only at the end, so a link that took over 60 s could pass in a long run. It is now polled each second through
its API. Its own `updated_time` was not used, because later versions change it and it is the product's own account.

## New seeds against recorded ones

To find rare failures cheaply, new seeds were selected for small networks, fragments, two faults or a burst during the quake, and
run only until 8 s after the last P. None of 2,407 failed, on four successive commits, and one exceeded 1.35 s (2003372, 1.43 s). One
of 382 full runs with committee faults was late (5148800, 1.82 s; now 1.44 s). The 347 recorded seeds found more, at `c858ff2`:

| Seed | Violation | Cause | At `765fcd0` |
|---|---|---|---|
| 21360 | False alert | All four picks of the quorum came from a burst | Passes |
| 87911 | False alert | The furthest picks were noise, as were three of the quorum | Passes |
| 49584 | Late, 2.61 s | Three members with impaired links preempted each other | Passes |
| 44348 | Late, 1.56 s | A second partition, 0.82 s after the qualifying pick, required new holders of every role | **1.55 s** |

The repairs were made on those seeds, so their passing says little about new ones. Seed 8686 passes at 1.496 s.

`weak-boards/partition` with `--seed 20002` took 2.41 s on six cores that it shared with another case and idle-priority work, and
1.30 s alone, two commits later.

## Link faults that missed the associators

The virtual cluster took its district size as an argument, while the plan computed its roles from the scenario's. In the networks of several districts, a tenth of the seeds,
one-way and flapping links that were meant for associators therefore hit other nodes. Both now use the scenario's. The 350 recorded seeds still passed.
