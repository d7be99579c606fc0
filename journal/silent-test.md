# The silent test, and explanations

## Problem

`can_warn` shows only that the committee acknowledges a gateway's heartbeats. It stays true with every sensor stalled, a committee
without voters, a full worker or an expired certificate.

## Options

None was timed; the choice was made on safety.

| Option | Outcome |
|---|---|
| A drill with a `silent` flag | Rejected. One receiver that ignores the flag, such as an older node, sounds every minute. A drill also needs the network key online. |
| Synthetic picks through the detector | Rejected. It would test the most, but puts forged evidence and a branch for it on the live path. |
| A message type of its own along a pick's route, signed in its own domain (chosen) | No type that an alarm accepts can hold it. It does not exercise the detector or a Paxos round; a member signs only if it is a voter and hears from a leader. |

The datagrams are not acknowledged, so a test can cause no suspicion or failover. Loss and offline nodes are covered by starting again
at two random nodes every second. The 20 s timeout exceeds the 15 s heartbeat, within which nodes replace failed role holders.

## The steps

1. It subscribes to itself over a new connection, as any client would.
2. It sends a test to random nodes, and then also to the last eight that have answered. One with a working sensor passes it to its aggregators, they to their associators,
   and they to the committee. Each member that can vote and hears from a leader signs it.
3. It writes the majority's signatures to the signed streams, and the subscriber verifies them.

A test holds no alert and has a signature domain of its own, so it cannot sound anything. It needs no network key.

## Explanations

Two texts of 500 characters do not fit a datagram beside a certificate, and nodes have no use for them. So the organizer posts them to
the gateways, and chained gateways verify them like alerts. Outputs drop one that is over 15 minutes old, or every restart of a
chained gateway would send it again for a day.
