# Judging a run from outside

## Problem

A checker that shares the detector's quorum code passes the detector's mistakes. This one imports only the station type and
the time format, which a test enforces, and has a broken history for each promise. The difficult part was deciding what
the promises demand while reachability changes.

## Rules, and the versions that failed

| Question | First version | What showed it wrong | Now |
|---|---|---|---|
| When does an alert leave? | At the first receipt outside the committee | On a side whose only other node was offline, that node's receipt 45 s later counted | A side with no other reachable node counts the committee's own receipt |
| When did a pick truly arrive? | Its time minus the injected clock error | Nodes correct large errors from their peers, so a correct alert was judged false and its quake missed | For errors over 1 s, whichever of the two readings is nearer to the recorded emission |
| Which pick qualifies? | The first to complete a quorum that stays up for 1.5 s | With the leader among the first four nodes and then killed, it came after the alert | The verdict keeps that rule, since a quorum that dies may never have sent its picks; `truth.json` gives the literal one |
| When is a second ID allowed? | | | Only if the first receiver of one ID could not reach a majority of the other's committee |

Whether an alert is expected is computed from true arrival times and not from picks. Otherwise a picker that never
triggers would excuse every miss.

## Faults in the middle of agreement

A timed kill rarely lands inside a round of 30 ms. A member now stops itself after sending a chosen message. Applied to
several members, that turned out to be a rolling failure: each successor dies at its own first vote, and each takeover costs
about 0.5 s. It is harsher than losing them at once, so both variants were kept.

## What it found

- Probes that fed on the CPU delay they caused, until a 1,000-node run stopped alerting.
- A second event from 26 s old S picks, when liveness changed after the quake.
- Alerts on picks 31-33 s old, after all clocks stepped back by 20 s.
- A second M5 quake 12 s after the first, with a third of the nodes dead, missed or alerted 14 s late.

Its first finding, seven lost picks, was a defect of the simulation: each dropout was applied twice and never ended. With nine
runs at once on ten busy cores, seven alerts were late that were in time with five, so reports now give `cpu_saturated_s`.
