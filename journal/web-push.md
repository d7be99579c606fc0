# Web Push: one encrypted request for each phone

## Problem

A closed page can be reached only by push, and cc72024 sent 1,100-1,460 messages per CPU second over HTTPS: over 20 s for the city
on 64 cores. The aim was ten times that, or about 80 µs a message. It also gave an alarm up after three attempts, and 5,000 invented
subscriptions delayed a real one by 10 s. All times below are CPU times on a shared, overloaded machine.

## Encryption

The key agreement of RFC 8291 does not depend on the message, and costs about 250 µs. Each subscription now holds two derived
keys, each used once, so an alarm costs one AES-GCM call. One long-lived sender key for each subscription would save the
refills, but the RFC discards that key after a message. Ten thousand subscriptions now take 5.7-8.0 CPU seconds to
start instead of 2.0-3.1, and 15 MiB more.

## The HTTP client

Posts of 450 bytes to nginx, which answered at once, with 800 in flight (two runs each):

| Client | µs per request |
|---|--:|
| aiohttp, HTTP/1.1 | 382-423 |
| h2, with no event loop and 100 in flight | 368-408 |
| pyqwest | 254-258 |
| pyreqwest | 149-161 |
| pycurl | 83-85, or 68-72 on open connections |

libcurl was built first (commit 5f438e0), since it is well kept and falls back to HTTP/1.1 itself. The whole sender then took 103 µs
against that nginx. Wrong guess: that this would hold against a service with a delay. Responses then trickle in, each poll visits
every open transfer, and it made 3,300-4,100 messages per CPU second. Its socket interface might have regained the 103 µs, which still misses the aim.

The next client was our own, of 250 lines. It turns HPACK's dynamic table off in both directions, so paths are encoded in advance, and
of a successful response only the status is decoded. The sender took 40 µs against the instant nginx. The price is about 400 more bytes
a request, and protocol code of our own. The tests join it to the h2 library's server; it was also run against nginx, nghttpx, Node
and Go. A service without HTTP/2 gets aiohttp, at about the former speed.

| Messages per CPU second; alternating runs of two alarms to 10,000 phones | 1 | 2 | 3 |
|---|---|---|---|
| cc72024 | 1,112, 1,351 | 1,304, 1,464 | 1,112, 1,218 |
| Our own client | 17,857, 24,390 | 17,857, 15,873 | 15,385, 20,833 |

The medians differ by a factor of 14, and the worst pair by 10.5. Wall times were 2.7-4.1 s against 7.6-15.2 s; the test's
Python service limits the former. Refilling streams every 3 ms, and not after each response, gains nothing that shows in this noise (17,241 and
19,608 without it). A first run showed timeouts and repeats, which came from the test service's listen backlog of 128.

That client was removed (it is last present in 89c62ed). HTTP/2 is not particular to this system, and a client that had never met a
vendor's service would have stood between an alarm and every closed page. The sender now uses libcurl through its socket interface, which also
replaces the separate HTTP/1.1 path. It made 4,566 and 5,263 messages per CPU second (one run, at a load of over 100), about four times
cc72024. **The aim of ten times is missed.** Next to try: setting the headers of a handle only when they change, and more streams on fewer connections.

### Polling at an interval

20,000 posts to a Node server with a 25-35 ms delay, 800 in flight, on a shared 2.8 GHz Xeon (one run each):

| Client | µs per request |
|---|--:|
| pycurl, 8 multi handles, polled every 1 / 5 / 20 ms | 96 / 92 / 73 |
| At 5 ms: one multi handle | 85 |
| At 5 ms: headers set for every request | 93 |
| At 5 ms: fewer default headers and a smaller upload buffer | 91 |
| At 5 ms: Nagle's algorithm on | 76 |
| httpunk 0.6 | 67 |
| awscrt 0.38 | 182 |

Wrong guess: that setting options mattered. The sender now polls every 20 ms with Nagle's algorithm on, which can hold a
request's last segment for a round trip. httpunk is a beta, and would leave reconnection to us for a gain of a tenth.

The benchmark's Python service could not keep up, so nginx now is the service, and the sender runs in the benchmark's process.
It made 12,238 and 12,896 messages per CPU second (one run). That is 8 to 12 times cc72024's figures above, but those are from
another processor and the former benchmark. **The two were not timed alternately, so ten times is not shown.**

### Timed alternately

a49032f against cc72024 on an otherwise idle AMD EPYC virtual machine. cc72024's own benchmark times plain HTTP to a Python service by
the wall clock, so both ran a49032f's `benchmarks/web_push.py`, with only its imports and the loading of the test certificate adapted.
Both sent two alarms to 10,000 phones through nginx with TLS and a 30 ms delay, and every message was decrypted. The senders differ:
cc72024 uses HTTP/1.1, and connects and agrees on keys during the alarm. a49032f uses HTTP/2 and prepares its keys before the timing, so that
its start takes 3.2-3.5 CPU seconds against 0.2-0.3.

| Messages per CPU second: both alarms (first, second) | Run 1 | 2 | 3 |
|---|---|---|---|
| cc72024 | 2,046 (1,962, 2,137) | 1,878 (1,775, 1,994) | 1,925 (1,945, 1,906) |
| a49032f | 11,144 (9,155, 14,238) | 15,611 (12,996, 19,543) | 20,295 (17,644, 23,883) |
| Ratio | 5.4 | 8.3 | 10.5 |

The medians differ by a factor of 8.1, so **the aim of ten times is missed**. An alarm took 0.41-1.10 s against 4.7-5.7 s. Why a49032f's runs
differ by a factor of 1.8 was not investigated.

## The whole city's list

The benchmark now stores 2.1 million subscriptions, and gives one sender its share among eight gateways of eight cores: 65,600, since each subscription has two senders. The former figure
of 2.5 s for the city had forgotten that factor. Loading was no problem: 12 to 21 s at a first start, nearly all of it key agreements, with no stall of the event loop over 0.06 s.

The gap was that both senders went through the same areas in the same order, so the second copy gained nothing while both worked. The hash that chooses the two already ranks them.
A sender now serves the ranges for which it is first, and then the others. The table has the p99 in seconds of three alarms, for the subscriptions that depend on this sender: all before,
and now the half for which it is first.

| Interval | Before | After |
|---|---|---|
| 6 s, one run each | 3.6, 4.4, 4.8 | 1.7, 2.1, 2.8 |
| 2 s, alternating | 12.9, 12.1, 10.2 | 2.1, 1.9, 2.0 |
| | 13.3, 12.5, 10.4 | 8.2, 6.6, 4.9 |
| | 15.4, 15.2, 13.5 | 8.4, 7.8, 5.9 |
| 6 s, one of four domains down, one run | As above | 5.3, 5.3, 5.1 |

At an interval of 2 s, the sender keeps up only at 16,000 messages a second. The first run nearly had that, and the others had 12,500. The run with a domain down was the slowest, at 11,800 per CPU
second. The order costs something there: a gateway watches only its partners, so the phones of a dead gateway that no sender of theirs watches get their alarm in the second half of the pass, even those nearest
the epicenter. Choosing the second sender among the first's partners would avoid that, but a new gateway could then move both copies of a range. The cost of a message is unchanged.

## Dead subscriptions

The suffix check accepted any invented subdomain, and each failure held one of 128 senders for a quarter of a second, three times.
Now a retry holds nothing and ranks behind first attempts, and a subscription is stored only after its service has accepted a message.
Rows stored earlier are deleted at their first 404. With 5,000 and 16,000 of those queued ahead of it at a Node service, a real phone waited 0.8 and 2.2 s (one run each).

Someone who creates real subscriptions in bulk cannot be told from residents. Sending to older subscriptions first was
considered, but conflicts with the order of S arrival.

## The resulting rules

- A new subscription is sent one silent confirmation, and is stored only if its push service accepts that. The catalog's
  database keeps it, with its language and up to three 0.05° areas, until the resident turns it off or the service reports it gone.
- An area is alarmed if `alarm_intensity` is reached anywhere within the circle through its corners.
- The page registers again at each load, and the service worker does so when the browser replaces the subscription.
  Both retry. Until the worker succeeds, a silent notification asks the resident to open the page.
- Each sender process keeps its subscriptions and their prepared keys in `HISTORY_FILE.push-SHARD.sqlite`, and downloads the catalog's changes
  every `refresh_interval_s` (60). It downloads all of them at a start, once or twice a day, and after a restore of the catalog or 100,000 missed changes.
  It needs the catalog only at its first start, or after a change of its share. It alarms each
  subscription as soon as that is loaded.
- Alarms are sent in order of S-wave arrival. After a timeout or status 406, 408, 429 or 5xx, one is retried, no sooner than
  `Retry-After` asks, until it expires or is cancelled. Each push service has its own queue. If a request gets
  no answer in 5 s on a silent connection, the service's silent connections are all replaced.
- The file also records which recipients have been sent each message. A restart repeats only about the last half second's.
- A push service drops an expired alarm. If it delivers one all the same, the phone shows it silently, provided that its gateway or one of two
  random other gateways of `[page]` confirms the time within 3 s. If none answers, it sounds, after at most 3 s: on the phone, a late push looks
  exactly like a live one after a forward step of the clock, and silence could miss a real warning.

## What the services say

- Apple's documentation: `TTL` must be positive, which the old sender's last second was not; 429 concerns one device; the stream
  limit must be read from SETTINGS; hosts are `*.push.apple.com`. So `Retry-After` delays one recipient and not the service.
- Chromium's source: released browsers use only `fcm.googleapis.com`.
- iOS is reported not to fire `pushsubscriptionchange`, so the page also registers at each load.
