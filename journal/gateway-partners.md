# A page's two gateways are partners

## The problem

A gateway watched one random gateway of each failure domain, so only the death of a whole domain promoted backups. The third run of the whole city and its rehearsals showed three more faults:

| Observation | Cause |
|---|---|
| 4.2 million streams took 9 minutes to open, at 130 handshakes a second and core | See below |
| Idle gateways used over half of their cores | Two heartbeats for each page every 10 s, at 84 µs each on those machines |
| With a domain killed 1 s before the alarm, delivery took p50 2.05 s and p99 4.5 s | A quarter of the pages reconnected within 0.5 s |

## The design

A gateway's pages have their backups at its *partners*: three in each other domain, at 13%, 38% and 71% of the list past its own position. Those watch it. A stream that moves prefers a gateway that keeps this relation.

**The first version was wrong.** It had one partner in each other domain, at the same position, so four gateways formed a closed group. The whole city's scenario kills four consecutive gateways, which were exactly such a group. 34,000 pages lost both
streams, and up to 21,000 were alarmed 3 to 34 s late. They tried the group's other dead gateways first. Each group's 8,500 simulated pages then shared one process for their handshakes, and came back at about 250 a second, which real pages would not.
Now no 16 consecutive gateways of 248 share a page. Any four share about a ninth of a gateway's pages for each pair that are partners. The average over random sets is the same in every design.
A closed group also tied a slow host to the same three others. Nine partners split the backups into smaller batches: ranking a version takes 3.2 ms instead of 2.3. The whole city has not been run with them.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How is a single death noticed? | Partners | Watching all 248 gateways costs 248 echoes a version, and splits the backups into batches of one (calculated). |
| Which gateways are partners? | `page.gateway_url` | Learning them from the backups' requests needs no setting, but lets any client choose what is watched. |
| A backup's heartbeats | Every 30 s while the partner delivers | The first stream's 10 s cannot grow: a page says "Ready" only within 13 s of a heartbeat. |
| The order of a live partner's backups | Reversed | In the same order, they repeat what a slow partner has already sent. With one of four gateways at a third of its share of the core, the p99 was 1.13 to 1.35 s, and reversed 0.72 to 1.01 s (one run of four quakes each). |
| Reconnecting, while the other stream delivers | After 5 to 30 s | Trying the same gateway first spares the survivors too, but still sends a burst. |

In the next rehearsal, with the delayed reconnection and a third core for each host of simulated pages, the hosts' p99 after a domain's death was 1.0 to 2.6 s. The live gateways retransmitted under 2%.

It has costs. A page whose first stream alone fails has a backup's priority for up to 30 s, and can say "Connecting" meanwhile.
One whose first stream is broken without its knowledge is served in the reversed order.

## Full gateways, and stale labels

In a rehearsal, 4 of 31 gateways died for 8 s, and a domain died 50 s later. Then 2,050 of the first four's pages were alarmed 3 to 28 s late, and up to 1,300 not at all. The guess was that the survivors were full, but no refusal had been counted.

A scratch program repeated that with 31 real gateways, 3,720 simulated pages and 15% spare room, and counted. It issued a small quake with the first fault, and a large and a small one with the second. Each column is one run.

| Second fault | A domain: before | After | Six consecutive gateways: before | After |
|---|--:|--:|--:|--:|
| Refusals before it; until 36 s after it | 2,126; 9,192 | 1,083; 4,435 | 2,314; 8,022 | 1,063; 2,987 |
| Pages with one stream before it | 13 | 11 | 18 | 29 |
| Pages without a stream 0.7 s after it | 0 | 0 | 27 | 3 |
| The last alarm of the large quake, s | 0.2 | 0.2 | **7.0** | 0.5 |
| Pages that never got a live version of a small quake | **57** | 0 | **18** | 0 |

The guess explains the late alarms, though for far fewer pages than in the rehearsal, whose handshakes also saturated the cores. Even the opening had 300 refusals, because the domain of seven gateways gets as many backups as those of eight.
**It does not explain the pages without a warning,** which all kept a stream in the first column. A backup names its page's first gateway, and corrects that label only 30 to 90 s after the first stream has moved. If the new gateway died meanwhile, nobody promoted the backup.
It then got only versions that sound, and the page put its reconnection off for up to 30 s, which is an alert's lifetime.

| Change | Why | Rejected |
|---|---|---|
| Every backup gets an event's first version within 15 s | It holds whatever the label says, and also for a first stream that is broken unnoticed. It only advances a heartbeat. | Correcting the label at once costs a handshake for each move, which a full gateway refuses. |
| A request says whether it is `spare`. For one that is not, a full gateway closes a backup, but none whose partner is down. | Every page can have one stream while there is room for one each. | A reserve of 5% is used up by a second domain (calculated). Evicting for every first stream would take backups from some pages to give others a second stream. |
| A page that has a stream backs off to 120 s, not 8 | After a domain's death, the city's 570,000 refused streams would ask for 130,000 handshakes a second, of about 48,000 (calculated). | |
| Every third attempt goes to the preferred gateway | The preferences are balanced, so a restarted gateway has room for exactly those pages. | |

Simulated pages had closed a lost socket only when they reconnected. They now do so at once, which takes 45 µs, or 43 without freeing the TLS session. Handling all losses in a row delayed the receipts of the process's other pages:
with a domain killed, the benchmark's p99 was 1.54 to 2.41 s (three runs), against 1.07 s with late closes (one, on a quieter machine). Closes now take turns with reads.

## Opening the streams

The limit is CPU time. A handshake takes 0.5 ms in memory, 0.7 ms in a worker by itself, and 1.2 ms with four gateways on a core; OpenSSL has 60% of it. The key share (P-256 or X25519: 0.53 or 0.47 ms), tickets and the replay were not the cause.
The rest of the city's time was work that competed with the handshakes:

| Change | Gain |
|---|---|
| The watch no longer tries another gateway every second while the network cannot warn | 24 handshakes a second on each host, of 11 ms for both ends, since the system's TLS client prefers P-384 |
| A simulated backup no longer takes its first stream for down while that waits for its turn | Probably most of a host's 42,000 surplus connections, for 131,000 streams |
| Fewer heartbeats | 4,350 writes a second and core instead of 6,560 |
| Writing heartbeats every 0.5 s instead of 0.1 s (not kept: it delays notices, for 2% of a core) | 15.5 and 22.7 µs each, against 18.8 and 27.2 side by side |
| [No probes](gateway-pacing.md) | Not measured by itself |
| Together, in a rehearsal on separate machines, which also gave the tunnels their own cores | 200 s for a core's 65,600 streams, with no surplus connection |
| Shared TLS buffers | 0.85 and 1.04 ms a handshake, against 0.93 and 1.13 in alternating runs |
| Accepting eight connections at once (not kept) | None: 0.77, 0.77 and 0.90 ms, against 1.11, 0.77 and 0.79 |

Simulated pages connect 50 at a time, which hid a collapse. Real pages all arrive at once after a restart, and give up after 15 s. Here 16,400 did so at one worker with a quarter of a core, in one run each:

| Listen backlog | All connected after | Handshakes |
|---|--:|--:|
| 4,096 (the kernel's limit, as before) | 110-120 s | 36,400 |
| 1,024 (chosen, since a small gateway's restart then drops no SYN) | 70-80 s | 23,900 |
| 256 | 60-70 s | 19,700 |
