# Two gateways on one topic: a claim for each message

## Problem

Two gateways with the same ntfy or MQTT table must send each alarm once, and either must be able to die. 07bd3b8 elected a primary over the topic. That
needed a permanent ntfy stream with its own reconnection and access checks, announcements with terms, ranks for unannounced topics and onset markers. The ntfy
output had grown from 130 to 727 lines, and every alarm after the primary's death was a second late. Each output also kept its own notion of what had sounded, so a
gateway that missed a version did not cancel it.

## Options

| Option | Outcome |
|---|---|
| A configured primary | Not built. Existing files have no such setting, so they would double every alarm. |
| A rank from the roster | Not built. Chained gateways have none, and the only writer of a topic would wait for gateways that never write to it. |
| The last announcer is primary, read by a poll at alarm time | Not built. It saves a round trip, but announcements leave the cache, which should last only a minute. |
| Flags without an order: send if no other claim is visible | Not built. Gateways get an alert together, so both would usually wait. |
| **A claim for each message, in the topic's order** | Chosen. No state outlasts a message, and ntfy needs no stream. |

The claim takes the place of the probe that kept a stalled server from publishing late alarms, and carries the onset that matches a partition's two IDs.

Two gateway processes got 100 drills at the same instant, 1.5 s apart, through a proxy with a 30 ms round trip to ntfy 2.21 and Mosquitto 2.0. Then the later one was killed,
and one more drill followed. One run of each release, side by side on two shared cores:

| Drill to a reader of the topic | Election: p50 / max | Claims: p50 / max | Election, after the kill | Claims, after the kill |
|---|--:|--:|--:|--:|
| ntfy | 55 / 70 ms | 104 / 128 ms | 1,338 ms | 104 ms |
| MQTT | 55 / 70 ms | 62 / 80 ms | 1,295 ms | 59 ms |

Neither missed or repeated any. **ntfy pays one more round trip for every alarm.**

## What the server's source settled

- A poll returns a topic in the order of whole seconds and then of insertion, but the time is taken before the insertion. Two claims at the turn of a second can
  therefore each look first. Waiting whenever the seconds differ would delay far more alarms than that doubles, so the repeat stays. It was not seen in the run above.
- Several topics have no common order, so a claim is read from one topic.
- A claim and a poll for each topic would let the default limit of 60 requests serve nine topics twice. With more than three topics on a server that limits the gateway,
  one claim stands for all. That is wrong for gateways with different topics, so an exempt server gets a claim on each.

## What failed

- Each topic polled before it scheduled a replacement, and checked the remaining requests again afterwards. On 20 limited topics the polls used them all, and nothing
  was replaced. One topic at a time now checks once for both requests.
- The MQTT output waited for its claim's echo whenever it had received anything. A broker whose access list hid only the claims would have delayed each alarm by a second.
- The stream had also shown that a server was down. A request that the limit does not count now does so once a minute.

## When a message still arrives twice

Neither ntfy nor MQTT can publish on a condition, so a gateway cannot tell a lost request from one that is still on its
way. A repeat is safer than a miss, so a message can arrive twice in these cases:

- The first gateway to claim it stalls for over a second, or is killed before it has stored its record.
- Two claims reach ntfy within about a millisecond of the turn of a second. The server can then list them in either order.
- ntfy's disk is full. It then streams a message but does not cache it, and iPhones read only the cache. The gateway tries once more.
- Both the gateway's record and the server's cache are lost. On ntfy, such a cancellation is silent.

A broker that stalls between the claim and the alarm can publish that one alarm late. ntfy is told to refuse it, unless its limit on requests
is near. A stalled webhook can likewise read `live: true` late, so it should also check `expiry_time`.

## Under ntfy's rate limit

**Without the exemption, use at most nine topics.** The server then accepts a burst of 60 requests and one more every 5 s, and no request can
reach two topics. Nine topics get five alarms in a row, and 56 topics one. Other messages wait until enough requests remain for the next quakes,
and when few remain, a gateway sends without a claim. With more than three topics on such a server, all claims are made on one of them, so give
the gateways the same topics, and exempt all of them or none.

**A phone that reconnects can sound an expired alarm** for as long as the server caches it: ntfy cannot expire or delete a single message,
and an uncached alarm would miss every iPhone. `cache-duration: 1m` limits this to two minutes, and the gateway logs a warning if the duration
is over five. The server is also told to replace each alarm after 3 minutes with a silent "Earlier warning". That is scheduled at once if it leaves enough
requests for further alarms, and is otherwise sent when it is due. If the gateway dies before that, another one or its own next process sends it.

## Size

The aim of far fewer lines is **missed**. Sending went from 1,770 to about 1,480 lines, and ntfy from 727 to about 470. The reports of outputs' problems, the fetch of
corrections and the outputs' own file then added about 290, so the package is as long as before. What remains answers recorded faults of the services: ntfy's limit and cache,
slow webhook receivers, and aiomqtt's cancellations. A simpler schedule for webhooks would save about 40 lines, and was rejected because it would
[delay alerts again](bugs/stalled-webhook-request.md).
