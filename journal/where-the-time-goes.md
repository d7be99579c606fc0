# Where the time goes

## The question for many machines

One machine of 32 cores holds 3,000 nodes and 100,000 subscribers (`examples/city-phases.toml`, or three quakes in four minutes). That is a
thirteenth of the city's density and a twentieth of its subscribers, and nodes, gateways and subscribers share the cores, so each delays the others.
It cannot tell how the time from the first P wave to the alarm divides at full size: whether the decision slows with 1,536 nodes in every district,
and whether the slowest residents wait for the decision, for a gateway's queue or for retransmissions between machines. The only run of that size,
of release 0.2.0, recorded no phases and no time accounting.

The smallest cluster that answers this has the 64 gateway cores of the target, 99 nodes a core (at 158, nodes starved; see `city-runs.md`),
and enough cores for the subscribers' clients that they do not limit the measurement. Six quakes suffice for the phases, but not for a p99 over quakes.
