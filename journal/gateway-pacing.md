# A gateway measures its path

## The problem

Each stream has one packet in flight, so TCP slows none of them, and a gateway outwrites a slower link. A lost alarm waits 200 ms, and twice as long after each further loss.
`writes_per_s_max` repaired that, but no operator knows the number, and it was off by default.

## The design

Every full minute, each worker writes a comment to half of its page streams, as many as an alarm's first pass, and reads the host's retransmission counter a second later.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Learn from what? | A silent burst | Drills are months apart. A real quake cuts the power of residents' routers, which looks like congestion, and would slow the aftershock's alarm. |
| When? | On the network's minute, so that gateways behind one link probe together | Probing until converged: the last gateway would find the link empty. |
| The signal | `RetransSegs`, against its share in the preceding minute | A window of unacknowledged bytes: phones delay acknowledgements for longer than a link's queue lasts. `TCP_INFO` of sampled sockets needs two calls for each. |
| Recovery | A step that doubles with each lossless probe, in proportion to the streams | A factor keeps any unfairness between gateways for ever. |

The first three alternatives were not built.

## What went wrong

The link carries 46,900 packets of 400 bytes a second. Rates are the sums of four gateways.

1. The first probe yielded after every batch and shared the core with heartbeats. It reached 30,000 to 36,000 a second, less than an alarm. It now goes through the alarms' loop.
2. A probe on a contended core reached 37,000 and lost nothing. The next quake met a faster core, and had 0.73 retransmissions a page and a p99 of 1.18 s. Until a limit is found,
   probes now have 1.5 times an alarm's bytes. On a link that limits packets, the first estimate is then too high, and the second corrects it.
3. Dividing the retransmissions by the first copies alone counts the repeats' own losses twice. Probes of 55,000 and 65,000 gave limits of 40,600 and 30,000. As a share of all
   transmissions, the same counters give 42,000 and 38,600. The comparison in [alarm-only-writes.md](alarm-only-writes.md) predates this repair; its limits were 40,600 to 43,900.
   Two later first probes gave 36,800 and 41,300. The former is 21% low, and cost a p99 of 1.09 s; each further probe would have raised it.

## The gain

With packed frames, this core is about as fast as the link, so pacing matters only in its fast minutes: unpaced, a slow core gave a p99 of 0.91 and 0.94 s with no
retransmission, and a fast one the 1.18 s above.

## Limits

A gateway is not paced until its first probe, at most a minute after it has 2,000 streams, nor on a path that narrows during a quake. A path that limits packets needs two probes. When a domain fails, the others keep their own
rates, although its share of a common link is free: they cannot tell whether the link is common. That makes their pass a third longer.
