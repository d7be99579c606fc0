# An alert's age, and one estimate of the time

## Problem

About 30 recorded bugs came from clocks. Members judged an alert's expiry by their wall clocks, and each failure of that added an approximation of the alert's age: an
`is_expired` flag on the wire, a flag for alerts that preceded a step back, a hold of 1.5 s after a pause, and five poll timers. Four faults remained:

- Correcting a fast clock marked live alerts as expired, for the node and for the peers that it repaired.
- Nodes that shared an error with all their aggregators never doubted it, and dropped their picks.
- A paused node with a slow, unchecked clock sounded an expired alert.
- After all clocks stepped back, a quake with an earlier one's place and wall time warned nobody.

## Decision

Each transmission carries the age, and the receiver converts it once to a deadline: the earlier of what the age and the network time say. [alerts.md](details/distribution.md#age-and-expiry)
has the rules. The estimator keeps one interval for each source, intersects that source's samples, and takes the median. One Trickle timer drives the polls.

## Options

| Option | Result |
|---|---|
| No veto while the clock is unconfirmed | Not built. One stolen key could replay an old certificate to every node in its first seconds after a power cut. So the host's clock can always call an alert expired. Only its claim that an alert lies in the future needs confirmation, since a replay cannot be from the future. |
| An age in `Accepted` too | Not needed. Voters check the issue time, and a gateway samples the committee's clocks twice a second. |
| `SO_TIMESTAMP` for the wait in the socket | Not built: it is wall time, and the event loop's datagram API lacks it. The pause's length is an upper limit, and asking again costs a round trip. |
| An unknown age as the field's default | Rejected before it ran: the forged announcements of some 20 security tests would have become harmless, and those tests could no longer fail. |
| Any younger report extends the deadline | Each copy then adds its own delay, and after a step back nothing would end that. A report must be over 1 s younger. |
| Time passed down the tiers, as in NTP's strata | Not built. It needs no polls, but two aggregators would set a cell's time, and a common step would take 20 s for each tier. |
| Ranking the gateways and the committee above other peers | Not built. Their load would grow with the city, and one key would set everyone's time. |
| Three random peers a minute | Idle nodes behind NAT used over 10 MB a day (12.9 with symmetric routers), because each first contact punches a hole. Every 5 minutes: 4.7 (cone) and 5.9 (symmetric), medians of 9 nodes. |

## What failed on the way

- **Samples expired after a long pause.** The first new sample then stood alone, the clock counted as unconfirmed, and fresh alerts waited for a second query. The last five samples now stay.
- **A sample can miss a narrow majority.** With 40% of 400 clocks an hour fast (seed 3086000060), a node that had sampled dozens of random peers kept the wrong time, and vetoed the alert. No sample size
  that a node can afford prevents that. The time of a verified alert now decides if 30% of the samples support it. That repaired seeds 3086000060 and 3084000062.
- **An even split.** On a fresh seed, 3091000065, about half of the clocks on a small side of a partition stepped. The earlier estimator had kept the unreachable peers' samples, and so the old time, by
  accident. The new one found no majority, and each node used its host's time. It now keeps its previous estimate.

## A step back over an alert

The deadline shows when the network time has stepped back over an alert by more than 30 s. Once that alert has expired, associators and the committee stop matching quakes with it. A new
quake that would have matched gets a higher `clock_step_count`, which keeps receivers and later leaders from uniting the two. The count stays 0 for every other quake, so that the sides of a partition need
not agree on it. The first attempt failed because the associator's detector still held the first quake's picks, which were now dated in the future.

After a step of under 30 s, the second quake is taken for the first, whose warning is then still live. The catalog's review sees only wall times, and cannot tell the two apart.

## Cost

A member polls three more peers at its start and every 5 minutes. In one dense run of 1,000 nodes, that raised the link keys from 12 to 17 a node. An announcement is up to 4 bytes longer.

The code did not shrink. The estimators and the polls have about as many lines as before, and the ages added a module of their own, which is longer than the flags and holds that it replaced.
