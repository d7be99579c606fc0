# Running 1,000 node processes on a few cores

## Problem

Each simulated node is a real process, and every latency includes its wait for a core. The first run of 1,000 nodes on
10 cores never alerted: the boot saturated the cores, peers timed out, and the resulting probes (89 million pings)
kept them saturated. That feedback was the mesh's defect and was fixed there. The simulation's own cost remained.

The first guess was 150 µs for each wake-up, from a loop in warm caches. With 1,000 processes the caches are always cold,
and a wake-up costs about 450 µs, while picking one second of quiet samples costs only 130-230 µs. With 250 ms blocks an
idle node took 0.2% of a core, and each block delayed a pick by up to 250 ms.

All figures are from a shared 32-core virtual machine, and are single runs unless stated.

## Options

| Change | Result |
|---|---|
| Longer blocks | Rejected: it trades latency for CPU, and the latency is what is being measured. |
| Find the blocks that cause picker output with a second picker, and deliver the others in batches | Kept. Over 20 times fewer wake-ups at 20 ms blocks, with the same picks at the same times (a test checks both). |
| Batch by an amplitude threshold instead | Not built: weak onsets are inside the noise, and the coda would keep every node awake at the worst time. |
| One link timer for datagrams that leave within 2 ms | Kept; not measured alone. It removes the advantage of the fastest of three independent delays. |
| Use the mesh, signing and HTTP code once before boot, and wait for idle cores before second 0 | Kept. The first upload alone cost 300 page faults and 12 ms. |
| Synthesize 30-60 s ahead | Kept. Saturation of 8 cores fell from 14-16 s to 3-5 s, but the mesh cut its messages in the same interval. |
| Fill the allocator's free blocks before forking, so that children dirty fewer pages | No gain: 12.0 MiB of private heap against 12.3. Reference counts dirty the pages anyway. |
| Read every process's memory map for the report | Took over five minutes on a saturated host. It now samples 15 processes of each role. |

Priorities, with 700 nodes on 5 cores, in seconds from the first P to the first subscriber:

| Run | Ordinary nodes at nice 19, aggregators at 8 | Ordinary nodes at `SCHED_IDLE`, aggregators at 19 |
|---|--:|--:|
| citywide, seed 2 | 1.87 | 1.42 |
| district, seed 2 | 1.61 | 0.69 |
| citywide, seed 3, site delays | 1.27 | 1.39 |
| district, seed 3, site delays | 1.19 | 0.97 |

A hundred runnable processes at nice 19 still outweigh one associator, so the idle policy is used from 50 nodes per core.
Smaller runs keep normal priorities, because a low one also yields to unrelated programs.

## What remains

1,000 nodes on 2 cores give the right answers but alert 2-8 s late (three runs). A quake costs about 250 µs for each
datagram in cold processes, and that work is the product's own.

## Other decisions

- **Ports.** Holding 1,000 sockets open exceeds the usual limit on open files, and releasing them lets another run take
  the port of a killed node. Each run uses its own loopback address instead.
- **Records** go through one pipe with atomic writes. A full pipe blocks the writer, where a datagram socket could drop.
- **The end of a run.** Sensors first stopped at the end, so that no pick was in flight. Every node then reported a
  stalled sensor, which is a citywide fault of its own. They now continue with a flat signal.
