# A city's load on its upper roles

## Problem

The [disaster of the whole city](bugs/disaster-at-city-density.md) was late at the committee. Runs in virtual time and a review then found [rules by which whole tiers addressed it](bugs/city-floods-its-committee.md), and
[queues inside a node](bugs/warning-waits-inside-a-node.md) in which the warning waited.

## Method

The cases are those of `benchmarks city_load`, on home links, with seed 9601 and **one run for each row**. The rows of the first two tables came from the script that first showed the bug. Its `storm` at 38,000 nodes fails only the members in the dark fifth of the city, and it counts homes
that have failed as never alarmed. Computation takes no virtual time. Times are seconds from the first P wave, for homes at intensity V. An alarm's time moves by 0.2 s when another version happens to be the first that covers it,
and the detector changed between "before" and "after" too.

## Results

| Case | Code | First alert | Alarm at a gateway: p50 / p99 | At the nodes: p50 / p90 | After the S wave | Drops at members / associators | Passes |
|---|---|--:|--:|--:|--:|--:|---|
| `storm`, 38,000 | Before | 2.52 | 2.52 / 2.52 | 3.11 / 3.28 | 40.6% | 18,900 in one second at the members | No |
| | Bounded senders, inbox, uplink model and reserved nodes | 0.69 | 1.54 / 2.26 | 2.07 / 2.85 | 8.6% | 0 / 0 | **Yes** |
| | The limit: unlimited uplinks, before | 0.62 | 0.92 / 1.22 | 1.10 / 1.37 | 1.1% | | |
| `storm`, 9,000, three members off | Before | 0.99 | 2.35 / 2.35 | 3.07 / 3.29 | 76.0% | 530 / 401 | No |
| | The same four changes | 0.73 | 1.78 / 1.78 | 2.46 / 2.80 | 46.8% | 0 / **4,332** | No |
| | All changes | 0.72 | 1.42 / 1.64 | 2.36 / 2.63 | 38.6% | 0 / **139** | **No:** every verdict passes, but an uplink overflows |
| `damage`, 3,000 | Before | 0.66 | 1.00 / 1.40 | 1.65 / 2.15 | 14.6% | 0 / 319 | No |
| | The same four changes | 0.61 | 1.19 / 1.19 | 1.66 / 1.87 | 13.7% | 0 / 0 | Yes |
| | All changes | 0.65 | 1.01 / 1.24 | 1.53 / 1.96 | 11.5% | 0 / 0 | Yes |

`benchmarks city_load storm --nodes 38000 --seed 9602 --after-s 5`, a new seed with three members off, **passed** with no dropped datagram, on the code before the last repairs of the trust and the relays. The alarm reached the gateways after 1.64 s, and the
running nodes after 2.16 s (p50) and 2.57 s (p99), 4.4% of them after their S wave. At most 252 members addressed one committee member in a second.

In the seconds before the quake of 9,000 nodes, the five members got up to 10,200 datagrams a second before, and under 1,000 afterwards. After the emergency alert of `damage`, they got up to 5,900 and 800.

## Each change by itself

`calm` with 3,000 nodes. Each row below the second lacks only the named change.

| Code | Alarm at the nodes: p50 / p90 / p99 | After the S wave |
|---|--:|--:|
| Before | 1.65 / 2.03 / 2.33 | 12.8% |
| All changes | 1.53 / 1.82 / 2.15 | 8.9% |
| Without reserved nodes | 1.81 / 2.21 / 2.43 | 19.4% |
| Without acknowledgements and votes in the queue that delays a timeout | 1.76 / 2.18 / 2.40 | 11.8% |
| Without certificates that wait in the process | 1.53 / 1.80 / 2.37 | 9.5% |

`storm` with 9,000 nodes and the first P at second 12:

| Change, added to the row above | Longest queue of an associator, s | Drops | Versions 2 to 4 at a gateway |
|---|--:|--:|---|
| The first four, and spread path maintenance | 1.0 | 536 | 1.20, 1.47, 1.78 |
| Certificates wait in the process, and a probe precedes a repeated copy | 0.32 | 0 | 1.18, 1.41, 1.68 |
| Signers share the copies of later versions | Not recorded | 0 | 1.18, 1.38, 1.61 |

Removing only the aggregators' probe after a poll gave the city's first alert in 0.71 s. The other rules that addressed the committee were not measured apart; the tests count their senders. The inbox, the send buffer and the relays' shared limit
were not measured in a city either. The first two do nothing in virtual time without a CPU model.

## The cost of verifying the associators' signatures

Half of 500 nodes and three members fail, and an M5.8 follows 34 s later. The figures are the time by which 90% of the nodes have its first, emergency, version.

| Code | Seed 1 | 2 | 3 | 4 | 5 | Runs with a slow warning |
|---|--:|--:|--:|--:|--:|--:|
| Before: a node believes two aggregators | 1.53 | 1.37 | 1.53 | 1.23 | 1.42 | 2 of 5 |
| Signatures, and each node's timeout during the alert | 1.82 | 2.19 | 2.15 | | | 2 of 3 |
| Aggregators name the substitutes in quiet time, if two associators have failed | 1.66 | 1.40 | 2.20 | | | 1 of 3 |
| **Kept:** if any has failed; and an aggregator waits briefly for the second signature | 1.50 | 1.35 | 1.72 | 1.24 | 1.69 | 0 of 5 |

One run of `damage` on 500 nodes with an aftershock 45 s later was worse with the second row's code than before: half of the nodes were alarmed after 2.10 s instead of 1.45 s, 0.65 s of that already at the gateways, and one alarm was slow. It was not repeated with the last row's.

## Random schedules on home links

Of `5000002000 76` and `5000003000 76`, 13 failed before, and 10 midway through these changes. Four of the 13 pass now, and 5000002026 is new. All 12 late seeds of `5000077000 100` still fail. `tests/mesh/failing_seeds.txt` has them with their kinds of violation.
These are no fresh seeds, and **the failover itself was not repaired.** Four traces showed different chains:

- In a new partition, a pick reached a standby associator only after 1.1 to 2 s. The node first failed over to a standby aggregator through relays that were cut off too, and that one then searched for the associators.
- On a side of 12 nodes, the aggregators, the associators and the committee failed over in turn, 0.4 to 0.5 s each.
- Where the same three homes were associators and members, and paused after their first vote, both roles began to fail over only then.
- Four members restarted during the decision. Their first ballot stalled for a second, while they still had the timeout of a fast link.

## What remains

- **An associator's acknowledgements.** In a quake's second second they take 0.36 to 0.58 s of its uplink, mostly for summaries, and compete with the alarm's version. Answering only one probe of a peer at a time was considered and not built: the sender would count the others as misses.
- **An associator's search of a dark area** takes up to 0.9 s of each second, in probes through failed relays, because the budget of probes does not count bytes.
- **After damage,** homes that relay still drop datagrams: 1,490 in `damage` with 3,000 nodes, against 4,811 before. Most of the survivors' bytes are certificates and lookups for failed members.
- A member still gets the proposals and shaking reports of every district. Start-up challenges and clock polls are not paced.
- **Not run:** `damage` above 3,000 nodes, and `disaster` on real nodes.
