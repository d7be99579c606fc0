# Home relays in a partition, and the traffic after a disaster

## Problem

On home links, 18 of 100 random schedules had a late alert or warning. A tenth of the homes are reachable, and they hold all roles and relay for the others. Traces of the late runs showed their uplinks
0.5 to 1 s behind within a second of a partition, and a third to a half of their bytes addressed to the other side. Probes were the largest part: in one run of 80 homes, the first 3 s had
20 s of uplink time in probes and their copies, and the busiest relay forwarded 0.9 s of them.

## Method

Thirty seeds of that class, each until 5 s after the first P wave: seven that had failed, and the next 23 from 5000000151 on that cut off at least a tenth of 80 or 200 homes during the decision. A run is *late* if an alert
takes over 1.5 s from its qualifying pick, or a warning over 2 s from the alert. Any change reshuffles the runs, so **differences below about 0.05 s are noise**.

## Result, and each change by itself

| | Late runs of 30 | Qualifying pick to the slower side's alert, mean s | Alert to the last warning, mean s | Datagrams a node | Tail drops a run |
|---|--:|--:|--:|--:|--:|
| Before | 17 | 1.70 | 1.21 | 634 | 214 |
| After | 11 | 1.35 | 0.95 | 562 | 4 |
| Without the second gateway as a relay | 14 | 1.46 | 1.23 | 573 | 14 |
| Without a challenge of the known address before the first offer | 12 | 1.45 | 1.02 | 574 | 9 |
| Without the full relay's limit on probes and refinements | 12 | 1.37 | 0.92 | 573 | 32 |
| With the early attempts also on a busy uplink | 11 | 1.38 | 0.99 | 575 | 4 |
| Without keeping an emergency epoch while a quake is detected | 12 | 1.39 | 0.99 | 565 | 4 |
| With indirect probes also on a busy uplink (an earlier state, against 1.40 s) | 13 | 1.50 | 0.98 | 601 | 4 |

Copies now yield to all modelled bytes, and not only to certificates. That was not measured alone.

The second gateway matters since a partition usually leaves one on a side, and a cell had only one as a relay. It costs each home one more keepalive in 20 s.

The relay's limit first dropped every probe. A test of floods showed that one sender could then block all others, so each sender keeps four a second.

**The goal of no late run was missed.** Of 76 fresh schedules of all kinds on home links, 8 were late, by alerts of up to 2.9 s. Earlier, 18 of 100 others had been, with up to 7.5 s. Samples of that size do not establish the lower rate.

What remains is a chain of timeouts of 0.15 to 0.25 s each: a partition arrives during the decision, the side finds aggregators and associators, those verify each other's
claims, and a committee forms. Most of the eleven have two faults. Certificates still fill the uplinks for 0.3 to 0.6 s after the first version.

## What did not help

| Option | Mean alert delay, s: with, without |
|---|---|
| Skipping relays that leave requests unanswered, preferring a gateway that was just heard, together | 1.35, 1.36 |
| Subtracting the own queue from round-trip samples | 1.35, 1.38, with 16% more datagrams |
| A paced queue for probes, a relay that drops frames for silent targets, and undroppable short copies, together | 1.36, 1.35 |
| Two copies of an urgent version in small networks too, the second paced | 1.37, 1.36, with 5% fewer datagrams and later last warnings |
| A relay that drops duplicate certificates, and all probes above 0.15 s | 1.40, 1.35 |
| Pacing the updates of a proposal | Not separated. It would delay a dense quake's alarm on a fast uplink that is not yet proven. |

A shaper with priorities for all traffic was not built. A node learns its uplink's rate only from a burst, so the first burst of every quake would leave at 1 Mbit/s on any link.

## An associator's uplink

A dense M6.5 over 2,000 homes, seed 800, one run each. In the first 3 s, an associator's uplink carried 1.33 s of certificates and 0.92 s of acknowledgements.

| Change | First P to 50% and 90% alarmed, s | Certificates, acknowledgements, s |
|---|---|---|
| Before | 2.44, 2.64 | 1.33, 0.92 |
| Each associator begins with another third of the cells, and its last third waits | 1.77, 2.23 | 1.17, 0.85 |
| A dense cell requests one acknowledgement in 0.3 s | 1.73, 2.12 | 1.24, 0.64 |

The versions differ between these runs, so part of the first gain may be chance. On good links, with 40 nodes on a core, four runs each gave a median alarm of 0.86 to 0.91 s before and 0.85 to 0.94 s after.

## After a disaster

`disaster` on 3,800 real processes sent 36 million datagrams, half of them relay requests, and kept its machines saturated for minutes. In virtual time, the largest source was nodes whose own link had failed.
Each probed up to eight random members a second, with a copy through every relay, and then looked each of them up through five relays.

| Change | Measured on | Before | After |
|---|---|--:|--:|
| Random probes go only to reachable members; no lookups while nobody is heard | 300 homes, 60 s: datagrams of offline nodes, for each node | 531 | 225 |
| Copies of probes for a silent peer back off | The same, of online nodes | 1,349 | 1,351 |
| An isolated aggregator probes its members once in 5 s | 3,800 nodes, 21% offline, M4.2: those probes for each node | 9.6 | 1.0 |

The second row gained nothing in total there. It cut the rechecks of suspects from 32 to 26, and the two runs differ otherwise. Lookups now back off fourfold instead of twofold, which was not measured.
A [repeated run](where-the-time-goes.md), with more cores, sent 22.9 million datagrams and still failed. With 1,200 homes in virtual time and no CPU limit, the first 75 s pass every check.

## Late warnings that were traced

| Symptom | Cause | Repair |
|---|---|---|
| Seed 94000028: a node was warned 16 s late | It could only receive, the committee had replaced a member, and a node learns an epoch by asking. | Aggregators push each epoch change to their members. |
| Whole city: five nodes were warned 4.2 to 8.6 s after their dropout ended | Probably this: load stretches a timeout to 10 s, no digest went to a member that was still awaited, and the repair then took three hops. A test reproduces it. | A member that is silent for 2 s gets the certificate itself. |
| Whole city: four more were 0.0 to 0.1 s late | They, and four of the five, ran on one machine whose cores were 89 to 94% busy before the quake. | None |
| Seed 1071000019: one side's alarm never widened | Committee members with failed links kept a relay that the partition had cut off, and never probed for another. | A suspect is always probed indirectly. |
| Seed 5000000463: a home was warned 2.4 s late | All its relays were cut off, its first copy was lost, and the busy aggregator's retries took only the relays in turn. | A direct path that worked lately is always used too. |

The pushed epochs exposed an accident: the second of two failed committee members had been replaced at once only because the witnesses still lacked the new epoch. A joint failure is now remembered.
