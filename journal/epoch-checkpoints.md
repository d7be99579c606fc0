# Starts that do not slow down with the years

## Problem

A stress test (by a model) counted about 4,400 committee changes a year under the default Wi-Fi dropouts. A gateway stored none of them,
every boot verified them all, and each new one cost time in the length of the chain. After a year, a restarted gateway or a new node could
not warn for 24 to 53 s, and after three years for over 13 minutes, while `can_warn` was true.

## Who signs a checkpoint

| Option | Outcome |
|---|---|
| A new member adopts the epoch that most of a random sample reports | Not built. It needs no server, but gives subscribers nothing to verify, and most of one sample would replace three committee keys. |
| The witnesses sign it | Not built. Two thirds of 30 signatures do not fit a datagram, and the witnesses change with the roster. |
| Old members sign a link that skips epochs | Not built. Their majority is gone in just the cases that made the chain long. |
| The network's key appoints it in the roster | Chosen. The roster already appointed an epoch, so no message or verifier is new. |

The cost is one roster version for 16 changes, and a server that runs now and then. Without one, the network works as before, and the
gateways tell the operator after 64 changes.

The registrar must not trust the catalog's chain: three keys of a recent epoch can upload a branch, and an appointment would make everyone follow it. So
most of the gateways and reachable witnesses must name the epoch. The first version asked only about the ends of two branches. A test whose branches
had the same members every sixth epoch then never got a checkpoint. Each checkpoint of a forked chain is now confirmed by itself.

Members keep the changes after the fifth-latest appointment, because they exchange certificates for a day. The catalog keeps all, and verifies only those between two appointments.

Real processes, 12 nodes on loopback and three shared cores, one run each. The gateway and one node restart, the node without its data:

| History | The gateway has the current epoch after | First P to the subscriber / that node's siren |
|---|--:|---|
| 4,398 changes, no checkpoint, stored by the gateway | 2 s | 0.3 / 0.3 s, for a quake 10 s after the start |
| 43,998 changes, no checkpoint, fetched from peers at the first start of all processes | 131 s | Not measured |
| 43,998 changes with checkpoints, the gateway's file deleted | 0.7 s | 0.3 / 0.4 s, for a quake 5 s after the start |

## Fewer changes

| Option | Outcome |
|---|---|
| A constant timeout of 15 minutes | Not built. A dead member of a wired network would stay 15 times longer for no gain. |
| One quick replacement a week | Not built. A dropout would use it up. |
| Six times the longest outage from which a member has returned, from 60 s to 15 minutes | Chosen. A second failure, a revocation or missing witnesses bring it back to 60 s. |
| Ranking candidates by their past replacements | Not built. New members lack that history, and the endorsements must agree. |
| Candidates take turns by epoch number | Chosen. The best-ranked node used to return with the very next change, however unstable. |

`python -m benchmarks.consensus.stability 501 3 --hours 4`, changes by seed, with both chosen rules. They were not measured apart.

| Dropouts | 07bd3b8 | Now |
|---|---|---|
| The default ones | 1, 4, 2 (14 a day) | 0, 0, 0 |
| Also 30% of the nodes offline for 20 minutes an hour | 1, 7, 5 | 0, 1, 3 |

Twelve hours without a change bound the rate only to about six a day. The dropouts are exponential with a mean of 20 s, so the rule predicts
far less than one a month once the members have run for an hour. A restart forgets the measured dropouts.

**Cost:** A dead member can stay for 15 minutes, during which two further failures, not three, make alerts emergency ones. In a small network, later
members are more often aggregators or associators too.
