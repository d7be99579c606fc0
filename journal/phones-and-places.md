# Reaching a phone in a pocket

## The problem

A trial of release 07bd3b8, by a model in the roles of organizer and resident, found that a newly enrolled network offered a closed page nothing. With push set up by hand, an iPhone's
tab hid the section without a word, a notification obeyed silent mode, nothing could be tested, and a family could follow one position. No phone was available, then or now.

## Push without hand-made keys

Generating the key and the token was not enough. The catalog refuses a bearer token over plain HTTP from a public address, and that is what the documented deployment sends.

| Option | Verdict |
|---|---|
| Require TLS at the catalog | One more manual step, and the one that organizers skip. |
| The members' encrypted channel | Chained gateways have no member key, and each sender process would load the roster. |
| Derive the push key from the network key | A rotation would end every subscription. |
| The token encrypts each request (chosen) | 60 lines. A recorded request can be repeated for an hour. |

The first version wrote `gateway_token` and `[push]` into the generated files. A reviewer (a model) showed that scripts which append them, as the manual said, then fail on a duplicate key.
The values now have files of their own.

## Several places

A gateway writes to a stream only the versions that can alarm its area. `python -m benchmarks.places` runs the real fan-out in virtual time, at 50,000 writes a second, for 32,800 pages
and four generated quakes of M5 to M7. 30% of the pages have a second place anywhere in 1,400 km². The cells are p50 / p99 in seconds.

| | Writes a page | Pages with one place | First place | Second place |
|---|--:|--:|--:|--:|
| Nobody has a second place | 4.3 | 0.27 / 0.56 | | |
| Two more streams for it | 5.4 | 0.37 / 0.74 | 0.25 / 0.69 | 0.25 / 0.69 |
| The same streams, without a threshold (chosen) | 7.4 | 0.27 / 0.56 | 0.27 / 0.56 | 0.34 / 1.19 |

The chosen design writes more, but only after all alarms, so it delays nobody else. It needs no change in the gateway, which also never learns the combination of home, work and school.
More streams would use three of a browser's six connections for each tab. Several areas on one stream would make nearly every page its own batch. The model has no network and no failure.

Push must store all areas. The service worker names the places from the signed area, so one message serves all that a version reaches.

With one alarm for each warning, a resident who dismissed the school's alarm heard nothing when the quake grew to reach home. A further place therefore sounds again.

## A topic for each area

1,400 km² and the coverage's margin are 153 areas, or 306 topics. They reuse the single topic's output, in a process of their own, with one claim for all and 16 messages in flight, nearest first.
`python -m benchmarks.ntfy_areas` gave these times to the last topic, for three to five alarms each, with ntfy 2.21 on the same two cores:

| | s |
|---|--:|
| As shipped | 0.32-0.54 |
| With 15,000 further subscribers | 0.46-0.76 |
| Without the server's write-ahead log | 0.65-0.76 |
| Without the template by which the server refuses an expired alarm | 0.22-0.35 |

The template stays, since a late alarm is a false one. Removing it exposed a fault: 5 of 10 first alarms lost one topic of the 306, with status 403. ntfy before 2.35 shares one login state among the
requests of an address. The template's fallback had hidden that for alarms, but not for cancellations. A refused request is now repeated.

The steps on the page follow the documentation and sources of ntfy (a42440e1) and ntfy-android (f0241634). On Android, only "Keep alerting" plays on the alarm stream, which the ringer does not mute.
iOS has critical alerts since app 1.9. Following our own first draft of the server's setup failed twice: `auth-access` accepts only users that the file provisions, and an upstream needs `base-url`.

## The test alarm

An area's topic is shared, so a test there would wake the neighborhood. Each browser has a random topic instead, at the price of one more subscription. Sending through the push sender would test more,
but a new subscription takes a minute to reach it, and it may be on another gateway. The gateway waits 5 s because a locked phone suspends the page, which could not wait itself.

## On a pilot

Six nodes, a gateway, the catalog, ntfy and Chromium, all real and set up from the manual, with a local push service. One run each:

| | s |
|---|--:|
| Turn on notifications | 0.15 |
| A test alarm by ntfy, and by push, with the 5 s | 5.04, 5.08 |
| `network notice`, to the page and the topics | 0.16 |
| A quake's first alert, to the two topics | 0.11, 0.12 |
