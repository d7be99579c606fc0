# The disaster at the whole city's size (open)

This describes release 0.3.0. [City load](../city-load.md) has the repairs since; the run itself has not been repeated.

`disaster` on 38,000 real nodes (d5861f21, seed 9601, 40 nodes a core, two real power losses, one run) fails `timely`, `no_missed_quake` and `strong_shaking`. It had 1,502 unwarned nodes, 23,556 slow or late warnings and 19,052 slow or
late alarms. **The stage is known. The cause is only partly known, and the late first alert was not reproduced.** Nothing was repaired, and there is no test.

## The main shock

| Seconds from the first P | Event |
|--:|---|
| 0.44, 0.64 | The first proposal, and the leader's request for votes. Both are in time. |
| 2.90 | One member has the certificate of that request. All five still run. |
| 3.81 | The first gateway has it. A signer sends to the gateways first, and an uplink's queue holds 1 s. |
| 3.6 to 6.8 | The S wave fails all five members. 7,900 nodes have failed by second 4, many before the alert reached them. |
| 11.13, 21.45 | The second version, which is the first that alarms, and the third. Both are emergency ones. |

So **the committee's votes took 2.3 s, and the next hop 0.9 s.** A full uplink at the members fits both, but the records have no queue lengths. Their processes used under half a core. Four of them also waited for a core
for 14 to 24% of the first 3 s, and two of their hosts lost up to a fifth of their time to the hypervisor.

The members were busy *before* the quake, and so before the only other late alert:

| Quake at second | CPU share of a running member in the 0.3 s before the first P, median | Of the first five standbys | First P to the certificate, s |
|--:|--:|--:|--:|
| 40, after the cold start | **0.28** | 0.22 | **2.9** |
| 320 | 0.06 | 0.00 | 1.0 |
| 450, 5 s after a wave of returns | **0.36** | 0.13 | **6.8** |
| 640 | 0.03 | 0.00 | 0.7 |

Thousands of nodes address the committee. In about 470 s online, one member derived 16,700 link keys, got 68,000 probes, forwarded 57,000 datagrams and dropped 135,000 more on a busy uplink, but got only 4,300 proposals. Aggregators use
the members as relays for indirect probes, and a node that nobody vouches to probes all five. **Which of these caused the load before those quakes was not traced.** The surviving gateway was also at 100% of a core before the quakes of seconds 180 to 450.

## Roofline

| On an uplink of 1 Mbit/s | Time |
|---|--:|
| An acknowledgement; a certificate | 0.7 ms; 7 ms |
| A member acknowledges five proposals a second from all 117 associators | 0.4 s of each second |
| It answers one probe from each of 3,600 aggregators; from each of 14,600 survivors | 2.5 s; 10 s |
| An associator sends one version to its 33 cells | 0.23 s |

The design's own traffic fits. Any rule by which a whole tier addresses the committee does not, and a member has no limit on its answers. A tenth of the homes are reachable, so 93 of the 117 associators are aggregators too, and 82 are relays.

## Virtual time

An M7 at 27 homes per km² on home links, with no CPU limit, seed 9601, one run each.

| Network | Qualifying pick to alert, s | First P to 50% / 99% alarmed, s | Uplinks |
|---|--:|--:|---|
| 3,000, no damage | 0.44 | 1.53 / 2.08 | An associator is offered 1.15 s in the first second. Its timeout rises to 3.7 s. |
| The same, with no limit at associators and committee | 0.40 | 0.94 / 1.43 | |
| 3,000, **with damage** | 0.43 | 1.57 / 4.02 | In seconds 4 to 6, the members send 3.7 s of acknowledgements. Tail drops: 3,166 at the committee, 968 at associators. Two alarms are slow. |
| 9,000, no damage, until second 3 | 0.45 | 1.90 / 2.44 | Associators drop 1,034 datagrams, their timeout rises to 4.8 s, and 30 standbys start. |
| 2,000 in 32 districts, no damage | 0.49 | 1.70 / 2.86 | A member's uplink is 78 to 99% busy for 3 s, 40% of that with acknowledgements. |
| The same, with no limit at associators and committee | 0.44 | 0.75 / 1.23 | |

The upper roles' uplinks thus cost 0.6 to 1.6 s without any damage. With damage, a thirteenth of the city already overflows the members' queues, which plausibly explains the 11 s.

Three things did not reproduce the late first alert: those runs; a cold start of 3,000 homes, in which a member's uplink is at most 15% busy; and `benchmarks.committee_load` with 38,000 nodes, limited uplinks and a 100 ms
round trip, which alerts 0.2 s after the first proposal.

This repeats the run with damage, in five minutes:

```python
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import QuakeSpec, Scenario, load_scenario
from quakemesh.simulation.virtual.cluster import VirtualCluster
from quakemesh.simulation.virtual.sensors import compute_picker_outputs

disaster = load_scenario("disaster")
scenario = Scenario(17.0, disaster.links, (QuakeSpec(10.0, magnitude=7.0),), damage=disaster.damage)
plan = Plan(RunSettings(scenario, 3000, "district", 9601, subscriber_count=0))
cluster = VirtualCluster(plan)
for node in range(plan.node_count):
    cluster.schedule_picker_outputs(node, compute_picker_outputs(plan, node, 7.0))
cluster.network.run_until(16)
print([cluster.network.drop_counts[member] for member in cluster.roster.initial_epoch.members])
```

## Repairs to try

1. Reserve a member's uplink for votes, certificates and the associators, and limit its answers to others. A withheld answer must not count as a missing majority, since that makes a node trust an emergency certificate.
2. In a large network, send no indirect probes through the committee.
3. Put the committee and the associators on links faster than a home's, and give them no other role. In virtual time, unlimited uplinks there cut the alarms' time by 31 to 57%.
