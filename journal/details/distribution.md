# Distribution of alerts: timers and their reasons

The manual had these rules and figures until it was shortened for 0.3.0. They describe commit `b150ec3b` or, where stated, an earlier one, and are not kept current.

## From proposals to a gateway

| Step | Rule |
|---|---|
| Proposal of a new quake | A member verifies and reviews it at once. |
| Proposal of a quake that the member already believes | It waits in a queue. The member reviews at most three districts every 40 ms, and verifies only the proposal that it uses. |
| Votes | For a new event of the regular epoch, voters also send them to the first two live gateways, which assemble the certificate themselves. |
| Crash of the signers | A signer sounds and logs a new ID once a node outside the committee has acknowledged it, or after 0.12 s. It offers its stored certificates to its peers 4 s after a restart. |

```sh
./run python -m benchmarks committee_load --seed 5212
./run python -m benchmarks committee_load --seed 5211 --leader-outage-s 20
```

The real committee and gateways run in virtual time, with a roster of 38,000 nodes. Each member's inputs take ten times their
measured CPU time. Scripted associators of every district propose each of 30 quakes, 40 s apart.

| Mean / worst, s | Detection to a gateway | CPU time of the busiest member per quake |
|---|--:|--:|
| No failure | 0.14 / 0.20 | 0.93 / 1.43 |
| The leader fails at the detection | 0.42 / 0.59 | 1.08 / 2.65 |

## From aggregators to sirens

A version is *urgent* for a member if it is the first live one, has later evidence, or first reaches that member's alarm threshold or the default one. Members send their threshold
with each heartbeat. An aggregator that does not know it takes any rise of the intensity for urgent. Other updates are *refinements*.

| Version | Copies for each node, in a network of over 200 members | In a smaller one |
|---|---|---|
| Urgent, of a regular epoch | Two, of which one is acknowledged | Three, acknowledged |
| Urgent, of an emergency epoch | Three, acknowledged | The same |
| A cancellation, a merge, or new links | Three | The same |
| The first that alarms the whole network | One, at once | The same, acknowledged |
| A refinement | One. Only the latest is sent, after three times the event's age, and within 3 to 12 s. | One, acknowledged |

Each associator begins with another third of the cells, and sends the last third only on an idle uplink. Each aggregator sends an urgent version reliably to one third of its cell, and once to the next third. It reports the acknowledgements to the other aggregators. After half
a timeout, each of them serves the members that nobody has reported. No report suppresses the first two copies, so one faulty aggregator silences nobody.

A refinement also waits while the sender's uplink is busy, or an aggregator is congested. A node checks 7 to 9 signatures for new evidence, and otherwise 3.

A role relays an emergency certificate once the committee's majority has missed one probe. Each receiver acts on it only
once two replicas above it do, or its own probes have timed out. If load has stretched that timeout, and the certificate comes from its own replicas, it waits 1 s, or a
quarter of the timeout if that is longer.

A member that starts during a live alert asks for later versions, and delivers the highest after 0.24 s. It delivers none below those that its siren has stored.
A node that has missed a version learns of it from a digest, and requests it from one peer. Aggregators send their digest in
answer to a heartbeat that differs. While an alert is live, each also repeats it every 2 s for the silent members of its third of the cell, and sends four others the digest, since a node
does not notice the end of a Wi-Fi dropout. Aggregators push each new epoch to their members, so that even one which cannot send verifies the next alert. Associators send digests to the aggregators of a silent cell, and to all its members if no standby answers. The committee sends them to silent gateways.
An exchange repairs all events of the last 120 s and three older ones. A
congested node neither retransmits a repair nor sends an old event.

`python -m benchmarks alert_cost --seed 1` measures these copies and repairs over 30 quakes, in virtual time.

## Age and expiry

An alert can start a warning for 30 s after its earliest pick. Members pass on that *age*, so that expiry does not depend on a wall clock
that may be wrong or step. The code is in `mesh/dissemination/deadlines.py`.

| Step | Rule |
|---|---|
| Issuing | A signer dates new evidence by the network time. An update or a merge is as old as the versions that it follows. |
| Sending | Each transmission, retransmissions included, carries the current age. A certificate restored from disk has none, and starts no warning. |
| Receiving | The receiver converts the age once to a *deadline* on `CLOCK_BOOTTIME`, which counts suspension. No warning starts in its last 0.25 s. |
| Veto | Ages are unsigned, so no deadline is later than the network time allows. A replayed alert starts no warning. |
| Disagreement | A report that is over 1 s younger extends the deadline, so one sender cannot silence an alert. A member that holds an expired alert which is live by the network time asks its replicas again, up to three times. |
| Pause | Until peers have confirmed its clock, a process that resumes adds the pause to the ages that it reads, and then asks again. |

## Network time

Association compares arrival times, which needs a common wall time. The installer sets up chrony for that. In case it fails, the answer to each
heartbeat carries the peer's uncorrected clock, and a member uses the median of its peers and itself if most agree on it, and it differs from
the host's by over 0.25 s. On a slower link, only an error beyond half of the round trip is corrected. Subscribers apply the same estimator,
`mesh/time_estimator.py`, to their gateways.

Neighbors can share a wrong time after a power cut, so a member also polls 45 random members in turns.

| Situation | Poll |
|---|---|
| All peers agree | Three, 2 to 4 s after the start and then every 5 minutes |
| Some disagree, but one time leads by eight peers | Three a minute |
| A clock has stepped, a live alert contradicts the clock, or no time leads by eight | Fifteen, and all sampled before the step. The interval doubles from 0.2 s to a minute. |

A sample can miss a narrow majority. If a verified live alert contradicts a member's time, and at least five and 30% of its sampled peers agree with that alert, it
adopts their time. When its clock steps back, a node stops forwarding picks older than 3 s, because its peers' clocks may have stepped too. After a step back of over 30 s, a quake
with the place and wall time of an expired alert gets a new ID and a higher `clock_step_count`.

## After the warning

Unless their level can widen the alarm, amplitude updates that follow a warning are batched and not acknowledged. *Leading* picks,
which are no later than the alert's evidence, show a rupture's growth first.

| Updates of | A node sends | An aggregator waits, up to 1.2 s |
|---|---|---|
| A leading pick | All, to three aggregators | A sixteenth of the record's duration |
| Another pick | The same | Half of that duration |
| Another pick, in a cell within 2.5 km and a network of over 200 members | Those at 1 s, 3 s and from 6 s, to two aggregators | Half of that duration |

New picks wait for up to 0.21 s, or in such a dense cell 0.4 s once no level can widen the alarm. Of the updates that a node emits within 30 ms, it sends only the first and the last.
If an urgent level brings no version, its sender checks its replicas.

## What is sent when

A report is *urgent* if its onset or measured level would alarm a further 1% of the network's nodes at the default threshold, or its own neighborhood. Every tier decides that
from the last version that it has.

| Tier | Urgent | Otherwise |
|---|---|---|
| Node | Each rise of 40% at once | With the next regular amplitude update |
| Aggregator | Within 30 ms, or 100 ms after the first version, if the pick is among the cell's first six or a quarter of its picks are urgent | Batched |
| Associator | Within 50 ms, and every 0.5 s until a version covers it | Once a second, if it raises an intensity by 0.5 |
| Committee | At once if it adds 40% of the nodes, 0.1 s after the previous version if it is the first alarm or adds 20%, and otherwise after 0.3 s | After 1 s if it raises an intensity, and otherwise after 1 to 2 s |

## Merging after a long partition

Certificates that leave the 24 recent events go to an archive in memory. Signers also have them in their pick log. After healing:

1. Signers and gateways send the committee an `ArchiveNotice` every 10 s. The leader copies the certificates that it lacks, and the other members do so afterwards.
2. The leader links the duplicates in batches of up to 60 IDs, while no live alert awaits votes. A group with a cancelled, linked or recent version gets a certificate for each ID.
3. Every member derives the linked version of each ID that it holds. It fetches the batches from its parent in a tree, or from the nearest ancestor that answers. A node has at most three children.

A reader keeps a cursor in each source's archive, which passes a page only when the reader has all its certificates. It requests twelve at a
time, so the transfer adapts to the link. A member whose archive is not empty polls its parent every 10 s.

The time grows with the number of duplicates. These are single runs of `./run python -m benchmarks consensus.merges` in virtual time, with 30 ms
round trips and no charge for CPU time. In each, every member got the link for every warning. Four drills ran during the merge.

| Duplicates | Nodes | Uplinks, Mbit/s | Loss | Last link, s after healing | Slowest drill, s to the last member |
|--:|--:|--:|--:|--:|--:|
| 100 | 300 | 1 | 1% | 27 | 0.63 |
| 500 | 64 | 1 | 1% | 18 | 0.79 |
| 500 | 24 | 1 | 5% | 19 | 0.29 |
| 2,500 | 24 | 1 | 1% | 46 | 0.14 |

Archives and receivers remember 4,096 IDs, of which a linked one counts half, so both IDs of 4,096 quakes. The catalog links any number by itself. Archived IDs are
linked only by a regular committee.
