# Unattended upgrades

## Who signs

Putting the release's hash in the roster would have needed no library. It would also have made the registrar's online
key a root login for every home. A separate offline key needs rotation and protection against old releases, which is
what python-tuf provides. One key holds all four roles: an online timestamp key would only detect a server that
withholds a release, and the server schedules the rollout anyway. Trust on first use of the root was rejected, since
installing the file is also the host's consent.

## Who schedules

| Option | Result |
|---|---|
| Time slots from a hash of the node | Rejected on paper: two replicas can draw one slot, and nothing stops a bad release. |
| Waves from a coloring of the role graph | A node that missed its wave restarts during another. |
| Leases from the catalog | Chosen. The exclusion is checked in the transaction that grants the lease. |

Stopping at any failure would never finish with 38,000 nodes, some of which lose power during a trial. Ten passes for
each failure stops at the first node and tolerates that.

## Who rolls back

The agent runs from the environment that the host installed, and never replaces it. It writes "interrupted" as its
result before it switches, so a power cut and a lost report take the same path. The cost is that the agent itself is
upgraded only by hand. Gateways and the server are the organizer's own machines, and stay manual.

Verifying and installing a real wheel with its hashed dependencies took 35 s and 234 MB, once, on a shared x86 machine.
All four services and the upgrade unit have run under a booted Debian 12, in an emulated machine. With the default timeouts, a
release that reads no sensor was installed and rolled back in 7 minutes. That run was started with `systemctl start`, not by the timer.

## A node that never reports

An expired lease used to free its slot. A release that takes a machine offline would then have reached one more node each
hour, with no failure ever counted. Counting the expiry as a failure was rejected: one unplugged node would roll a good
release back. The node now keeps its slot, so the rollout stalls while silent nodes are as many as passed ones, until the
organizer repeats `start-rollout`.
