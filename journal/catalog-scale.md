# The catalog with a month of picks, and a quake's 38,000 uploads

Current figures are in `docs/performance.md`. "Before" is commit 77327ba.

## Queries by time

With 65 million picks in SQLite, a page of one hour's picks took 5.6 s, the console's live picks (polled twice a
second) 6.4 s, and an event's arrivals 13 s. Pages are in commit order, and the time followed the position in the
table, not the size of the range: the planner scanned by `pick_id` and ignored the index by arrival time.

| Option | Result |
|---|---|
| Force that index | Not built: each page of a wide range would sort the whole range. |
| Page in arrival order | Not built: a poller would miss backlog. |
| A minimum and maximum time per block of IDs | Not built: one pick of backlog makes a block match every range. |
| A table of (2-minute interval, block of 4,096 IDs), in place of the index | Chosen. By itself: 34 ms, 3 ms and 1.0 s. |

Formatting by column then took a CSV of 540,000 picks from 12.3 to 7.3 s. QuakeML with 38,000 arrivals (2.4 s) was left.

## Backup

SQLite to SQLite now copies pages and checks the copy: 43 s. The former row copy was not timed at this size. The row
copy that remains between the two databases builds its indexes last, and takes 598 s.

## Ingest after a quake

In a run of 38,000 nodes the catalog fell to 250 uploads a second. The commit thread releases the GIL for each
signature and row, and waited for an event loop that was busy refusing retries. A profile without overload was flat:
about 0.6 ms per upload, a fifth of it in signatures. So the lever is the number of uploads.

Three quakes, 228,000 picks, one core for the catalog and one for the clients, on a quiet machine, alternating. The
p99 from arrival to receipt in each run, in s:

| | Without slots | With slots | With slots, PostgreSQL |
|---|---|---|---|
| Before | 90, 50, 96 | 46, 38, 53 | client error, 42, 69 |
| 977c56f: multi-row inserts, spaced commits, loop blocked during every commit | 74, 107, 68 | 38, 43, client error | 41, 40, 39 |

Slots are the gain. Without them 18,000 to 30,000 requests got no response, and the console's status took up to 18 s.
The catalog's own changes only cut its CPU per quake, from 33-36 s to 24-28 s with slots. The client error was a
`CancelledError` in the benchmark, which now counts it as a failed request.

## Blocking the loop: a failed first version

At 977c56f all nine reconnect storms timed out at 120 s. Two causes are possible, and they were not separated:

- The loop accepted uploads for only 0.1 s per commit, so a slow fsync limited the rate. It now blocks only when the
  queue is full, which makes every blocked commit a large one.
- Three storms ran at once on one machine. Repeated after that fix, all nine failed with "can't start new thread":
  a catalog that delays uploads, instead of refusing them, keeps one thread per node alive.

A storm with everything on one core then stalled in three of five runs, with 40 node processes competing with the
catalog. With the nodes at the lowest priority it passed (54 s with two kills, no refusal). The final code has not run
a storm with node disks or on PostgreSQL, nor with the catalog on two cores, where the GIL collapse was seen.

Before, with three cores for the nodes, a storm took 23 to 30 s; 35 to 45 s with two kills; and 49 to 61 s with two
kills on PostgreSQL (six runs each). With test suites on the same cores it had taken 56 to 126 s.

## Verification in a child process

Six large quakes, 40 s apart, keep all 38,000 nodes at 1,000 uploads a second for minutes. In such a run the catalog used 1.2 cores, over 200 uploads a second
timed out, and 439 of 306,385 picks were still missing 45 s after the end. `python -m benchmarks.catalog_throughput` saturates a catalog on two cores, here of a busy machine.

| Change | Uploads a second |
|---|---|
| None, with the review on the same cores | 1,331; 1,255, 1,318 and 1,319 in later runs |
| No garbage collection, or a higher threshold | 1,426; 1,161. Within the noise. |
| A switch interval of 0.2 ms, or 50 ms | 949; 1,292 |
| No limit on the queue, so that the loop never waits for a commit | 1,475 |
| No verification of picks, as a bound | 2,091 |
| Verification in a child process | 1,227, 1,394 and 1,542 |
| Without the review, alternating: in the thread; in the child | 1,454, 1,059 and 1,250; 1,941, 1,566 and 1,714 |

The child is kept. It gains 33 to 48% where it has a core, and nothing with only 300 connections (1,156 and 1,127), where the commits' latency sets the rate.
The run of the whole city was not repeated with it.

## The whole commit in the child

The second run of the whole city was still saturated. The child verified the picks, but the commit thread still shared the GIL with the event loop.
The child now verifies and commits every group of 50 uploads or more. `benchmarks.catalog_throughput --node-count 15000`, alternating, on a busy machine:

| | Before | After |
|---|---|---|
| The catalog on one core: uploads a second | 971; 1,172 | 1,151; 1,109 |
| CPU per upload in the main process, ms | 0.74; 0.59 | 0.50; 0.52, and 0.31 in the child |
| Two cores, shared with the client: uploads a second | 1,139; 1,177; 999 | 1,315; 974; 1,590 |

The total work is the same, so one core gains nothing. With a core for each process the limit is the main one, at about 2,000 a second by calculation, and twice
what the slots offer. That was not measured, and neither was the whole city. The main process spends about a quarter on the request's key exchange and signature, 13% on
garbage collection, and most of the rest in aiohttp. In the child, signatures take 60%.

Before the uploads carried measurements, the reconnect storm took 27 to 29 s with two kills, and 32 to 34 s with node disks (38 to 43 s on PostgreSQL). The runs with node disks were not repeated.

A timeout used to cost three requests: the one that was committed too late, a retry that got a stale receipt after a query of its own in a thread, and an
empty upload that followed every stale receipt. Now a node recognizes that its earlier attempt was applied, and concurrent retries share one query.
Answering them from memory was tried, and failed the test in which another catalog process has advanced the cursor.

## Upload workers

In a run of the whole city with twelve large quakes 40 s apart, the main process was saturated from the first of them, while half of its host's cores were idle. Queries took 4 to 6 s or timed out, the
reconnect storm took 134 s, and 1,173 of 903,000 picks were missing 45 s after the end.

Further whole catalog processes on one port would each have their own metrics, rate limits and record of outages. A proxy in front would change the addresses by which tokens are protected. Instead, the main
process reads a connection's first bytes, and passes an upload's socket to a worker. That returns the authenticated message, and later writes the answer.

| Step, with one worker and 3,000 connections | CPU per upload in the main process, ms | A query, median, s |
|---|--:|--:|
| A full queue is refused at once | 0.47 | |
| It is waited for, as before, but without blocking the loop | 0.45 | 1.76 |
| Connections that do not fit the workers' channel wait too | 0.21 | 0.01 |

Wrong guess: that serving the overflow in the main process was a harmless fallback. A burst fills the channel at once, so the main process took about half of the uploads just when it was needed. It now does
that only after 5 s. The last step also made the workers read in batches, and collect garbage less often.

`benchmarks.catalog_throughput --node-count 12000 --connection-count 3000`, alternating, with the catalog and its children on two cores of a busy machine:

| | No worker | One worker |
|---|---|---|
| CPU per upload in the main process, ms | 0.73; 0.46; 0.92 | 0.21; 0.20; 0.14 |
| A query, median, s | 1.91; 0.24; 2.99 | 0.01; 0.01; 0.01 |
| Uploads a second | 1,233; 1,495; 822 | 1,073; 1,122; 1,642 |

Two cores leave none for a worker, and the total work is higher, so there is none by default below three. With 20,000 nodes on nine shared cores, alternating:

| | No worker | Three workers |
|---|---|---|
| Uploads a second | 1,240; 1,230 | 1,665; 2,514 |
| CPU per upload in the main process, ms | 0.61; 0.56 | 0.17; 0.15 |
| A query, median and worst, s | 0.66, 2.4; 0.45, 1.8 | 0.01, 0.16; 0.13, 0.29 |

The one process that commits is the next limit, at 2,000 to 3,000 a second by calculation. The whole city was not run again. Recordings and uploads over HTTPS still go through the main process.

## The city's whole load

The earlier benchmarks each had one kind of request. `python -m benchmarks catalog_city` runs the product's forwarders and slots for 38,000 nodes, with the reconnect storm and large quakes 40 s apart. The catalog then gets:

| Work | Amount | Where |
|---|---|---|
| Uploads, with picks, amplitude updates, health and received warnings | 1,000 a second, and 8,000 in the storm | Workers, and the process that commits |
| Certificates and snapshots | 100 and about 75 for each quake | The same |
| Peak reports | About 120 a second | Main process |
| Maps | 21 public requests and one grid a second | Main process |
| Review | Continuous | Its own process, at the lowest priority |
| Copies of picks, and recordings | None: they wait until 152 s after the last alert | |
| Residents' receipts | None: simulated pages send none | |

The load generator and the catalog shared three cores. There is no mesh, no link loss and no tunnel. One run each; the CPU is the highest 10 s after the storm, in cores.

| Step | Quakes | Main | Commits | Storm, s | A public map, p50 and worst, s | S wave to the grid, worst, s |
|---|--:|--:|--:|--:|--:|--:|
| Three workers, as above | 3 | 0.73 | 0.39 | 20.5 | 1.55, 3.92 | 8.3 |
| A map reads only the silent nodes' contacts; rarer garbage collections; batched writes to the workers | 3 | 0.46 | 0.40 | 20.2 | 0.07, 0.55 | 5.8 |
| Certificates skip the queue. **Other programs took a share of the cores.** | 12 | 0.47 | 0.50 | 10.5 | 1.58, 13.35 | Some never |
| The review writes at normal priority; waiting writers hold no thread; one batch of reports at a time | 12 | 0.50 | 0.49 | 20.5 | 0.22, 2.51 | 7.2 |
| Workers verify up to 32 picks of an upload | 3 | 0.47 | 0.27 | 8.6 | 0.11, 0.95 | 6.6 |
| The same. **A test suite ran on those cores from second 420 on.** | 12 | 0.47 | 0.29 | 8.8 | 0.07, 14.00 | Some never |
| The same | 12 | 0.44 | 0.26 | 9.3 | 0.03, 1.08 | 6.6 |

The changes within a row were not measured one by one. In the profile before the second row, the contacts of 38,000 nodes took about a third of the main process's time under the GIL.

The third row had 10 s in which only the review and the load computed. The likely cause is that the review held the write lock while it was starved, and that four batches of peak reports a second then used up the
threads and connections. Tests show the second mechanism. The fourth row also had quieter cores, so its gain is not separated from that.

The last run stored all 1,027,271 picks, refused no request, and took at most 43.7 s from a pick's saving, nearly all of it in the slot. The workers used 0.7 to 0.8 cores together, and 1.3 to 1.7 in the storm. So each process has a twofold
margin by its CPU time. A doubled load was not run.

**An overloaded catalog does not degrade gently.** In the sixth row it had about 0.9 of the 1.5 cores that it needs. It reset 44,000 connections, and 672 picks were missing 45 s after the end. [It now refuses early](bugs/overloaded-catalog-collapses.md).

**Cost:** anyone can replay a captured upload, and a worker now verifies its picks before the sender's rate limit applies. That is why it stops at 32.
