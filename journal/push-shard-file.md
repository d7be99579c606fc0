# A push sender keeps its own copy of its shard

## Problem

At 07bd3b8, a restarted sender derived a key for every subscription before it alarmed any: 481 s for 2.1 million in one shard, in a trial by a tester (a model). It kept no
copy, so with the catalog down it never alarmed anybody. `/health` said that the gateway could warn throughout.

## Design

Each sender has one SQLite file, with its subscriptions, their key agreements, the applied warning state of each area, and one bit per recipient and message. It loads
1,024 recipients at a time, from the file and then from the catalog, and queues the current messages for each page as it arrives. Until the shard is complete and has its keys, `/health`
says that the gateway cannot warn. Streams still say that it can, because their subscribers are warned.

| Choice | Alternative | Why |
|---|---|---|
| Store the agreement, and draw the salt when sending | Store the finished key and nonce | After a crash, a stored nonce could be used twice. Encryption now takes 10 µs instead of 2. |
| Renew a used agreement when idle, and reuse it until then | Never renew; never reuse | RFC 8291 describes a new key pair for each message, and no vendor's service could be tried. Without reuse, a third message in a row took four times as long. |
| A row for each page | A row for each recipient | The reading thread would wait for the interpreter lock after every row while an alarm is sent. Not measured. |
| A bit for each recipient | A key for each service and set of areas | One recipient that waited for a retry made a restart repeat the message to all. |

Only changed pages are written.

The refresh downloaded the whole shard every minute, which a study (by a model) put at 48 CPU seconds of the catalog for two copies of the city. It now reads a log of changes, in the
database because several catalog processes can write. Its cursor has a random token, since a restored database reuses the numbers. The gain has not been measured at that size.

That refresh came once a minute, and not while the agreements were renewed, so a page said "Notifications are on" a minute early. A sender now also fetches the changes when an alert is live, after it has queued the alarms that it knows, and
sends the alarm to those that it finds. The interval is 5 s, and matters only if the catalog is unavailable at the quake. Long polling would wake all of the city's senders for each registration, and delaying the page's answer by the interval would
only narrow the race. The catalog's load, about 50 requests a second for 248 senders and 250 during an alert, is calculated, not measured.

With `is_shared`, 4,096 ranges of IDs go to gateways by rendezvous hashing. Dealing them out in turn would be more even, but adding one gateway would then move both copies of most ranges.

## Measurements

A real gateway, catalog and eight nodes, with 300,000 subscriptions in one shard, on two shared cores at a load of 30 to 120:

| | Result |
|---|---|
| First start, quake after 10 s | First push 0.5 s after the first P wave, with `can_warn` false (one run) |
| First start, until ready | 76 s (one run) |
| Restart with the catalog down, until ready | 3.2, 3.5 and 4.3 s, from the start of the process |
| A quake after that | First push after 0.4 s |
| File | 129 MiB |

Planning one version for 64 areas takes 12 ms of CPU before the first request.

`benchmarks.web_push` against 07bd3b8's own, alternately, at a load of 20 to 86. The noise exceeds the 8 µs a message that the salt costs:

| Messages per CPU second | Run 1 | 2 | 3 |
|---|--:|--:|--:|
| 07bd3b8 | 19,918 | 11,574 | 8,995 |
| With the file | 17,852 | 13,352 | 11,159 |

The benchmark now stops its CPU clock at the last response, because the renewal of the agreements follows at once. Before, that waited for the next refresh, and was excluded too.
