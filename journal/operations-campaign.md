# A campaign with the production commands

## Problem

The fault campaigns passed while an organizer's ordinary commands stopped warnings. They had one roster, at most two quakes, short partitions, and a node that
the simulator had instrumented. The new campaign must run any installed release unchanged, including one that predates it.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| Partitions | A UDP proxy, which nodes bypass once they learn real addresses. A namespace for each node, with 30 interfaces a trial. | One namespace. Each process has its own group ID, and nftables drops by sender's group and destination port. |
| Old rosters | The real 300 s poll, which allows one change a trial | A 5 s poll, and a cut between chosen members and the catalog |
| Evidence and committees | The public stream, which no longer has them. The catalog, which is under test. | The certificates in the pick logs |
| Saved picks | A hook in the node | Reading the log from outside before each kill |
| Archiving, which moves only earlier days | A run that moves nothing | That one command under `faketime` |
| A moved node | Positions that change with time throughout the checker | Two stations, of which one is down at any time |

The checker gained only `Exemption`. Recording a new node as offline would have excused its second event ID, which is the very fault to find. An exempt node
counts as connected, and only its picks need not qualify.

A trial costs 0.8 to 1.3 cores. Fifty quakes in ten minutes leave 9 s between them.

## What it shows on the first release (`cc72024`, seed 1)

| Case | Failure |
|---|---|
| `reset-healthy-committee` | 4 warnings of subscribers lost, and one event absent from the catalog |
| `reset-lost-committee` | One node unwarned |
| `enroll-before-switch` | Two IDs for 3 quakes |
| `restart-before-switch` | 4 quakes reached neither subscriber |
| `move-witness` | One event absent from the catalog |
| `restore-after-revocation` | Two events and 3 picks lost |
| `long-partition` | 264 missing merges or links |
| `mixed` | `cancel` exited 1 for an alert 34 s old |

## What it found besides

- **Quakes 9 s apart got no ID**: 8% with 24 nodes and 17% in a half of them. It was tempting to space the quakes further, since the campaign is about operations. The
  misses also appeared without any fault in virtual time and in replay, so they went to the tracker, and the interval stayed. After its first repair, 2 of 185 quakes were
  missed on real processes, and a replay with a random lag for each node reproduced one.
- A dead committee member was not replaced for as long as a swarm lasted (270 s observed).
- After the first repair of long partitions, 2 of 34 merges did not reach everyone.
- The catalog's review gave an event the hypocenter of the next quake. It then matched by that refinement, so the error stayed, and the event's own quake was added again as
  backlog. Each reviewed solution now belongs to the one event whose certified solution it matches best.
- Twice in one trial, a burst 3.5 km wide on five sites at the edge of the pilot raised a false alert.

## Mistakes of the campaign

- A moved node's alerts were assigned to its two stations by time of receipt, which split one warning, and then by estimated origin time, which can precede the move. Both
  reported warned nodes as failures. The first receipt of each event now decides.
- A node's log has no warning ID. Grouping its receipts by the nearest true origin time reported two warnings whenever one version was 5 s off. They are now grouped by their evidence,
  and the siren shows real repeats.
- A drill in shadow mode was counted as a warning that should have been hidden.
- At low priority on a machine with a load of 50 to 95 on 32 cores, 7% of the quakes outside partitions took over 1.5 s. In virtual time none of 60 did, and 2 of 60 with ten times the CPU cost.
- A node received a version 42 ms after its SIGTERM, and the same one after its restart, which was reported as a regression. Another received an alert 8 ms before the
  firewall command returned, which was reported as an alert without a quorum. The exit of a process and the start of healing are now recorded too.
- A revoked node's liveness snapshot, which the catalog rightly leaves unverified, was reported as a failure.

## Open

Neither run below had an idle machine, so they cannot separate starvation from faults.

| Run | Load on 32 cores | Result |
|---|--:|---|
| `10a67d2`, `--seed 100 --mixed 5` | up to 142 | 4 of 15 trials passed; 94 late alerts and 11 missed quakes of 425. In `upgrade` and `mixed` 102, one quake's ID was merged into the previous quake's. In `upgrade`, the first event had taken the second's origin time while it kept its own onset. |
| `1172b47`, `--seed 200`, named cases only | 50 to 77 | 1 of 10 passed; 36 late alerts in 165 quakes, 3 missed quakes in `upgrade`, 2 sides without an alert in `long-partition`, and one silent siren in `restore-after-revocation`. Not traced. |

Load may cost time, but the two wrong merges are wrong answers.

## On idle machines

Load was not the cause. `d1491e0` ran 18 trials on six idle 8-core machines, three at a time on each (seeds 7300 to 7310). Of the 17 that
were read, 7 passed. The seven mixed trials among them missed 18 of 362 quakes. Two named cases kept two IDs for one quake, one merged
different quakes, and one event of an M4 swarm reached M6.6 after the next quake had begun.

Three of the 18 passed while every node was restarting. A picker needs 3 s of noise first, so the campaign now expects no alert from a
node in those 3 s. That relaxes the campaign, and nobody else has reviewed it yet. The campaign also no longer waits for a key rotation
to spread before an order, since the product no longer needs that.

`183254d` lets only a P wave that no known quake explains start an event, using each pick's polarization. With it,
`--seed 7400 --mixed 7 --only 'mixed|long-partition' --jobs 8` missed 1 of 408 quakes, with no second ID, wrong merge or silent siren.
13 alerts were late, eleven by at most 1.6 s and two by 6 and 10 s just after a partition began, so only 1 of 8 trials passed. The seeds
differ from those above, and this run had the 3 s exemption. The next commit removes the rule, because recorded seeds 21360 and 1781
get a second ID with it. Repairing that family and restoring the rule is the next step.

## A silent siren after healing

It was suspected that an alert which arrives under 0.5 s before its expiry sounds no siren. That did not reproduce. Two trials each healed 12 partitions
about 30 s after a quake: all 2,862 warnings sounded, 17 of them with under 0.5 s left. So did 15 such warnings in 36 virtual runs with the real siren logic.

The siren does not check the time of receipt against the expiry, so a live alert that starts a warning always sounds. `silent_siren` therefore needs an alert
that the node took for another quake's warning. In those trials, `is_same_quake` matched some versions of one pair of consecutive quakes. That is the likely
cause, but it is not proven. The trials shared a machine with a load over 30, and had 13 late alerts, 7 sides without one, and 3 missed quakes of 124.
Seven of the late ones were on a cut-off side of 8 nodes, and took 10 to 29 s.

## Late alerts around partitions and roster changes

`39c0bf5`, `--seed 7800 --mixed 5 --only 'upgrade|mixed'`, at a load of about 32: 3 of 6 trials passed. The failures differed from an earlier run of
the same seeds, since the keys differ.

- **A silent siren.** A restarted node logged three alerts 9 ms before "node started". uvloop reads the socket before `create_datagram_endpoint` returns,
  and the siren did not exist yet. The endpoint now drops datagrams until its owner has it.
- **An alert of 3.3 s on a partition's small side, and a missed quake during a move.** The guess was the committee. In both, new associators had started during
  the P wave, and published the previous M4 quake as M6.7 or M6.8. A resumed track has no state from before the next onset, so that quake's shaking counted as
  its own rupture. With the detector alone and 12 nodes, a backlog hid 4 of 96 quakes, with or without the summary's limit of 52 picks; no backlog hid none.
  Using the certified solution as the earlier state took other draws from 3 of 432 to 0, and fresh worlds from 6 of 80 to 0.
- **Misses early in `upgrade`** did not recur. Release 0.1's mesh and detector alone, with today's picker and no fault, missed 1 of 72 such quakes in virtual
  time, and alerted 1 late.

`benchmarks.operations.virtual` repeats one fault at each quake of a swarm, and can be replayed.
At `1acd30e`, seeds 200 to 206 had no late alert in 63 with three committee
members killed (at most 0.99 s), restarted (0.97 s) or reset (0.99 s). With partitions 2 of 119 were late, and with restarted associators 1 of 63. At `b3f8691`,
which has the certified state, two of those three remain (3.3 and 1.8 s). In both, most new associators proposed only the previous quake.

| Real processes, load 12 to 35 | Passed | Failures |
|---|--:|---|
| `1acd30e`, `--seed 7800 --mixed 2`, with `upgrade` and `long-partition` | 2 of 4 | A restarted node hung; see below. One side put a quake's onset 2.3 s early, so the checker counted a second ID of the previous quake. |
| `b3f8691`, `--seed 7801 --mixed 4`, with `long-partition` | 4 of 5 | In `mixed` 7803, two nodes were killed just before a quake. Only one associator proposed it, and it was missed. Not traced further. |

The hang came with the encoded archive, whose records are copies. A certificate that the table evicted on arrival was archived before it became trusted, so
its signer took its own relay for new, without end. No test or recorded seed had shown it; the node's stored certificates reproduced it.

## Whole runs

| Seed | Trials passed, of 18 | Remarks |
|---|--:|---|
| 7300 | 1 | 47 of 573 quakes missed |
| 7500, 7600, 7700 | 8, 15, 16 | During the repairs for swarms |
| 7800, at `3a3db41` | 13 | 4 missed and 4 late |
| 7900, at `ddd533e`, at a load of up to 80 on 32 cores with 25% steal time | 8 | 1 missed and 38 late; every other check held |
| The same, two trials on each of 9 idle machines | 15 | 1 missed and 4 late. `upgrade` had the miss and an alert of 13 s. |
