# Failover: timers and their reasons

The manual had these rules and figures until it was shortened for 0.3.0. They describe commit `b150ec3b` or, where stated, an earlier one, and are not kept current.

## The failure detector

Each node has one `FailureDetector`. Every acknowledged message is evidence, so a busy path needs no probes. A
transmission that gets no answer within 60 ms is a *miss*, and is repeated. The more misses in a row, the less the node relies on that peer.

| Consecutive misses | Status | Effect |
|--:|---|---|
| 0 | alive | The peer is used as usual. |
| 1 | silent | A running search passes over the peer. |
| 2 | overdue | If half of a role's replicas are overdue, the sender starts a search. |
| 4 | suspect | The peer is no longer a replica. Only a timely acknowledgement clears this, so a one-way link counts as failed. |

On a link with a round trip of over 60 ms, the third and fourth transmissions follow the second at 60 ms intervals, so a timeout takes two round trips and 0.24 s.
A congested node does not do that, and one in a dense cell does it only for the committee.

A miss can also mean that the node itself is overloaded or cut off. As in [Lifeguard](https://arxiv.org/abs/1707.00788), a node
therefore checks its own state before it suspects a peer:

| The node's own state | Response |
|---|---|
| Datagrams wait in its socket | It counts no miss until it has read the answer to a later datagram, for at most 10 s. |
| Its timers run late, or most peers answer slowly | It adds twice that delay to the 60 ms timeout, up to 10 s, and shortens the timeout again with each prompt answer. A peer that has just answered is timed by its own round trip. From 150 ms on, the node is *congested*, and stops speculating. In a network of over 200 members, it then retransmits at every second miss. |
| Every round trip of the last two to four minutes took over 50 ms | It adds the lowest one, up to 0.4 s, to the 60 ms. Only what exceeds it counts as delay in the row above, so a slow link alone is no congestion. |
| It holds no role, and has just received a live alert | It counts no miss in the next 0.24 s, since its aggregators are sending the alert to the whole cell. |
| Six misses follow its last acknowledgement | It is *uncertain*, and probes the three peers that it heard last. An associator also probes the committee. |
| Those do not answer either | It is *isolated*: it suspects nobody, takes no role, and probes one random member a second. With a fresh pick it probes its cell and 64 random members, so that a scattered fragment meets, and then eight a second for 30 s. In a network of over 200 members, it draws only reachable ones. If datagrams still arrive, only its outbound link has failed, and it acts on emergency certificates. |
| Half of its recent probes, and at least six, were missed | It assumes a new partition for 1 s, and searches every role without waiting. In a dense cell, it stops retransmitting to overdue peers outside the committee. |

A quake is the moment at which associators are busiest, and they must not look failed then. Each one therefore announces in advance
the backlog that a quake would give it, and how often it can read a summary from each sender. Senders wait that long, up to a timeout
of 1.6 s, and replace a waiting summary with a newer one. They request one acknowledgement every 2 s after a warning, and in a dense cell every 0.3 s before it.

## Probes

A *probe* is a message that asks only for an acknowledgement. A role tells the `ProbeScheduler` which peers it needs to know about, and
how recent the answer must be. The scheduler sends a probe only if it neither has nor awaits such an answer. To bound the load, it has
a budget of 2,048 probes, which refills at 512 a second. A probe costs more as the timeout grows, and bulk requests leave a quarter
of the budget for the node's own routes and the committee.

- While a warning is awaited, senders check their replicas every 100 to 150 ms, since these can fail after acknowledging.
- Suspects are probed again with each heartbeat, and each recovery probes four more. That is how a partition heals.
- Every 20 s, an associator searches each cell from which it has heard nothing for 40 s. Nobody else would report that a whole cell has failed.
- Associators and committee members send a silent committee member *indirect probes* through three other nodes.

## Searches and standbys

When replicas fail, the sender *searches* the role's ranking for standbys that answer. For each missing replica, it probes about as many candidates as have failed, so it widens fourfold every 60 ms while
none answers. The best responders get the message at once.

One sender's broken link should not start a role. A standby that receives a message therefore only records it, and probes the candidates
that rank above it. It starts the role if fewer than three of them answer. Before a warning, the first three standbys also start when two senders address them. A committee's first five
start as soon as a member is silent. Receivers believe a standby only after their own probes of the better candidates.

In a network of up to 200 members, the first stage probes nine candidates. A node that may become an aggregator checks the associators during its own search.

## After the first version

In a network of over 200 members, the first version starts 10 s in which reports are batched, and few are acknowledged. The alarm may still have to widen, so a node or aggregator that has
reported an urgent level expects another version. If most of its replicas are silent for 0.4 s, or 5/3 of a longer timeout, it probes one of them. It repeats that at doubling
intervals for 3 s, unless it is congested.

A miss leads to the usual search. The sender then reports again, and behaves for 3 s as before a warning. So does a standby that starts its role.

In such a network, a periodic heartbeat waits while a quake's messages reach every replica, until at most 38 s after the previous one.

## Links that are not transitive

If the next tier still reaches a replica that a sender has lost, it believes no standby. A sender that loses two of a role's
three replicas therefore also probes them through a standby, during its search and with each heartbeat. A peer that answers an indirect
probe counts as alive, and gets its messages through that relay until the direct link works again. A congested node sends no such probes.
A replica of the next tier relays one too, since it may be the only member that reaches them. In a network of over 200 members, it does so only
between quakes.

In a network of up to 200 members, indirect probes also go through the gateways and through the relays that have worked before. One
member that reaches both sides of a partition then joins them. The sides of a larger network alert by themselves, since
one member could not carry their traffic. A node that reaches the majority refuses the emergency certificate of its side. It then exchanges
certificates with a regular member every 0.5 s, until it has a regular one. If its own replicas relayed the certificate, it acts on it as soon as
it misses the majority too. For such a certificate, a member also counts as missing if its acknowledgement says that it has timed out on the
majority in the last 1.5 s. Members whose links flap can answer a node and still be unable to vote together.

An aggregator probes a member that has missed a live alert through another member of the cell.

An associator that holds a live emergency certificate from its district, and that reaches the committee's majority, polls its cells
every 0.8 s. After a partition has healed, it thus detects the quake itself, and the committee issues the same ID.

## Measuring it

The virtual campaign can charge CPU time. Each input then waits for a core, and takes the cost of its operations, which `python -m benchmarks cpu_costs` fits on a real
machine. The model includes the picker and the pick log, and omits recordings and uploads.

```sh
./run python -m benchmarks virtual_campaign 800 8 --dense-nodes 2000 --nodes-per-core 40 --slowdown 2   # 3 core-minutes a seed
```

Each run has an M6.5 quake at the density of a full city, with 0.2 s site delays and Wi-Fi dropouts. Eight consecutive seeds apply no fault, the loss of each role, and two kinds of partition, near the first
P wave. The *qualifying pick* is the one that completes a quorum. A *role start* is a standby that takes up a role. Datagrams are counted for
40 s from the first P wave, and about 13 per node are heartbeats and their answers.

### Overload

Overload alone should not cause failover. Each row is one run of seed 800, which has 2,000 nodes, no fault, and 7 dropouts of replicas, with `--slowdown 2`. None had an emergency ballot.

| Nodes per core | Qualifying pick to alert, s | First P to 99% of nodes, s | To the median node's alarm, s | Role starts | Datagrams per node (target: 60) |
|--:|--:|--:|--:|--:|--:|
| 1 | 0.34 | 0.52 | 0.64 | 8 | 69 |
| 130 | 0.32 | 1.07 | 2.29 | 11 | 76 |
| 260 | 0.34 | **2.82** | **6.23** | 25 | 72 |

Traffic stays nearly flat, but a version that has not left when the cores saturate waits for them. The last row breaks the deadlines for warnings and alarms. On home links without CPU limits, the median alarm takes 1.64 s.

## Replacement

Each member endorses a successor by the rules below, and the leader proposes the one that a majority has endorsed.

| Question | Rule |
|---|---|
| When | After an outage of 60 s, and of six times the longest one from which a member has returned while the others ran, but at most 15 minutes. |
| When 60 s are always enough | A second member has been absent for 60 s, the member is revoked, or half of the witnesses do not answer. |
| By whom | By a witness that answers: at a new site, directly reachable, and in the district and cell with the fewest members. Equals take turns from epoch to epoch, so the committee ends up with nodes that stay online. |

## Elections

These rules affect only how soon an alert leaves. *T* is the failure detector's timeout, 0.24 s on an idle network.

| Situation | Action |
|---|---|
| The leader is overdue or silent for 3 s, or a quake has waited 1.5 *T* | Members start a ballot in turn, *T*/2 apart, beginning after the previous leader. |
| A member's acknowledgement names an older epoch | It gets no turn, and its promise is not awaited. |
| A member has a working leader and no waiting quake | It promises no rival. A candidate's own promise binds it only once the ballot is prepared, so a failed attempt deposes nobody (pre-vote). |
| A prepared leader steps down for any reason | It tells the members, whose turns then begin at once. |
| A request gets no further answer for 2 *T*, or the majority is suspected | The leader steps down (check-quorum). |
| A member holds up a unanimous phase for *T*/2, or the promises for *T*/4 while a quake is waiting | The leader excludes it. |
| The majority has missed a probe while a quake is waiting, unless one lost datagram explains that; or it has timed out during a detection, or stayed away for another *T* | The best four or five responders prepare an emergency epoch. It cannot cancel or reconfigure. |
| An emergency ballot is prepared | Its leader proposes once the majority has timed out, and the others take part once it has missed one of their own probes. Neither waits after a quake has waited 2 *T*. |
| An emergency leader needs other members | It starts a new ballot at once, and again only after that ballot is prepared and no quake is waiting. |
| A quake has no certificate after 2 *T*, and the majority depends on members whose direct links recovered in the last second | The best five candidates without those members form an emergency epoch. |

A member that starts asks the gateways for their certificates, and proposes nothing for one *T*. So a committee that restarts just
after announcing an ID keeps that ID.

A member votes only for an alert that the proposals which it received itself support. The request carries the
leader's vote, each vote carries the request to all members, and any of them assembles the certificate, so a request that reaches one member is enough. A member
discards an emergency decision if another ID has warned of that quake meanwhile.

## Checks

| Check | Command |
|---|---|
| Every interleaving of the real core and planner in 14 small configurations, one with a lost disk and an outage beyond every timer. Each of 28 broken rules violates an invariant in one of them. | `./run pytest tests/consensus` |
| Every interleaving of 11 larger configurations: 3.6 million states, no violation, 5 CPU-minutes. Most have three regular members, and up to four ballots or two restarts. | `./run python -m benchmarks consensus.interleavings` |
| Random runs of the core with up to five members, and many restarts and epochs | `./run pytest tests/consensus` |
| The invariants, judged from the datagrams of every virtual run | Fault tests |
| Up to three faults during the decision, on 30 nodes | `./run python -m benchmarks consensus.faults 91000 300` |
| One fault at the P wave, on four kinds of link | `./run python -m benchmarks consensus.failover 101 9` |
| Killed, restarted or reset committees in a swarm, on 24 nodes | `./run python -m benchmarks operations.virtual 200 8` |

| `benchmarks.consensus.faults 91000 300` | Result |
|---|--:|
| Runs that broke a promise or an invariant | 0 |
| Runs with a second ID that the checker accepts as unavoidable | 57 |
| Qualifying pick to alert, s: p50 / p99 of 381 | 0.22 / 1.07 |
| Healing to merge at a receiver, s: p50 / maximum of 1,154 | 0.13 / 1.02 |
| Emergency ballots per run | 1.8 |

## Time through a fault

Each cell has nine virtual runs of 50 nodes, with the fault between 0.3 s before and 1 s after the first P wave. It gives the median and the maximum from the qualifying pick to the alert (target: 1.5 s),
and then the maximum from the alert to the last reachable node (target: 2 s). *Weak* nodes have a tenth of a core, 5% loss and 1 Mbit/s.

| Fault | Good links, s | Home links, s | Weak nodes, s | Round trip of 300 ms, s |
|---|---|---|---|---|
| None | 0.31 / 0.91; 0.05 | 0.49 / 1.13; 0.30 | 0.44 / 1.04; 0.40 | 1.15 / 1.47; 0.46 |
| Leader killed | 0.34 / 0.93; 0.05 | 0.73 / 1.22; 0.30 | 0.51 / 1.05; 0.43 | 1.44 / **2.06**; 0.45 |
| Three members killed | 0.30 / 0.97; 0.11 | 0.83 / 1.29; 0.80 | 0.48 / 1.11; 1.09 | 1.86 / **2.10**; 0.32 |
| All five killed | 0.27 / 0.95; 0.18 | 1.56 / **1.96**; 1.03 | 0.73 / 1.15; 0.56 | 2.22 / **2.48**; 0.32 |
| All associators killed | 0.46 / 0.97; 0.04 | 1.19 / **1.74**; 1.68 | 0.75 / 1.07; 0.50 | 2.27 / **2.90**; 0.45 |
| All aggregators killed | 0.39 / 0.66; 0.26 | 1.22 / **1.63**; **2.34** | 0.60 / 0.92; 0.82 | 2.16 / **2.81**; 0.84 |
| 35% of the nodes cut off | 0.21 / 0.56; 0.32 | 0.68 / **1.78**; 0.86 | 0.51 / 1.47; 0.72 | 1.92 / **3.13**; 0.96 |

On home links only five of those nodes are reachable. They hold every role and relay for the others, so the loss of one role is also that of the tiers below it, whose failovers follow one another.
