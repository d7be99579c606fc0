# Upgrading a running network to protocol version 2

## Problem

Version 2 changes signed fields, and all code for running beside version 1 was deleted. What happens between the first and the last restart had to be measured.

## Trial

Twelve nodes, one gateway and one client of 07bd3b8 ran as real processes on loopback, and were upgraded in steps, with one quake after each. Times are from the first P wave.

| Upgraded so far | Client | New sirens | Old sirens |
|---|---|---|---|
| The server, with a new roster; the old client restarted | 0.3 s | | 0.4 s |
| The client and one node | 0.3 s | Never | 0.4 s |
| Six nodes | 0.5 s | 0.5 s | 0.6 s |
| The gateway, with the old client again | Never | 0.5 s | 0.6 s |
| The client and ten nodes | 0.4 s | 0.4 s | Never |
| All | 0.4 s | 0.4 s | |

The catalog had one event for each quake, and had linked both IDs of the two quakes that each side warned of.

## Decisions

- **The roster carries two signatures of the key directory.** The first draft signed only the new fields, and dropped the flag that 0.2.0 reads. Reading the old code showed that an old
  gateway would then have served keys that no client can verify, from the first publication on. The alternative, publishing nothing during the upgrade, would rest on the operator.
- **A peer with an earlier version fails no status check.** It is not that node's fault, and would fail the trial of every release.
- **An unattended rollout does not cross versions.** Its first node reaches no peer, so the check `peers` fails. In virtual time, it also lost a new gateway after 40 s. Passing
  that check regardless was not built: the rollout takes one node of a cell at a time, so the first sirens would be silent for hours while their status said that they work.
  A city needs a rollout that installs first, and switches all nodes at an agreed time.
