# What residents and operators are told

## Problem

Used as a resident would use it, the page said false things. A drill's cancellation filled the screen during a dismissed
real countdown, a reload removed the countdown, and yesterday's explanation stood under a new quake. Each handler changed
the screen from its own event alone, with one guard for each bad pair that someone had thought of.

## The page as a function of its warnings

Events now only update a list of warnings. `selectors.js` computes the screen, the siren and the cards from that list and
the time. A reload restores the list, so it needs no code of its own.

The test generates 500 sequences of 39 events (quakes, drills, duplicate IDs, merges, cancellations, explanations, stale
replays, dismissals, reloads) and compares every step with a model that knows the true quakes. It caught each of five
faults put in on purpose: ignoring dismissed quakes, ranking drills with quakes, keeping an old correction on top,
accepting older versions, and ignoring expiry.

Two choices were close. A real alarm keeps drills off the screen for all of its 3 minutes, so such a drill is wasted. After a
reload the countdown returns but stays silent until a tap, because whoever reloads is looking at it.

The status had the same fault: `isConnected` outlived its connection, and each return to the page restarted the timeout. It
now is the heartbeat of the current connection. Its age is read from the date, which also counts the device's sleep.

## One policy and deadlines

The page and the service worker each had an alarm rule of their own, and neither was the sirens'. `policy.js` now ports the package `warning`
and the evaluation of the signed area. In Chromium it passes the package's vectors, and gives the Python actions for 400 random sequences of 12 lost,
repeated and reordered versions. It leaves out `report` and `explain`, which a page does not send. The scripts grew from 1,272 to about 1,530
lines, with the shared tabs and the second alarm.

Three things stay outside the port.

- Two gateways on two sides of a partition cannot relate their IDs. The second `sound` is recorded but silent, and is planned again if one
  gateway later sends both IDs unrelated.
- Merges are not pushed. Counting a pushed cancellation's related IDs as signed links would silence an ID which
  the gateway later finds open and pushes. The worker only forgets their active versions.
- A push has no age, so the worker still asks a gateway for the time when its own clock says that the push is late.

An alert's `lifetime_s` becomes a deadline on a clock that never goes back and counts sleep. That alone shifts the countdown by the time in
transit. The last heartbeat shows that delay, but also any error of the gateway's clock. An alert is sent after that heartbeat, so
a delay longer than the time since then is ignored, and a wrong clock silences nothing. An alert that seems to have expired in transit causes a reconnection, and the replay decides.

## Coverage

A circle rounded to 0.1° and 10 km was too generous between two towns, so heartbeats list 0.05° areas. Those came from the roster at first, and
the page stayed ready while every sensor near it was dead.

| Source of the working sensors | Verdict |
|---|---|
| The catalog's survey | A node counts as offline after 390 s, and a gateway must work without a catalog. |
| The associators' liveness, passed up through the committee | New fields and state on the warning's path. |
| The silent test, started in each area | Every tier relays it, and each relays only one test in 0.5 s. |
| A probe that a node answers and does not pass on (chosen) | A city of 38,000 nodes in 81 areas takes 324 probes in 5 s from each mesh gateway, and 972 if all are dead. |

A gateway keeps four answering sensors in each area, and tries 12 others a round while it lacks them. Four misses in a row drop a sensor.
The old rule, a sensor within 14 km, would stay true with a whole neighborhood dead. Requiring a quorum within 7.5 km, as the console does, would be
false in 60% of the demo's areas with no fault. An area is therefore lost if its nearest working quorum is over 8 km further away than with all sensors.
With a third of 2,000 sensors dead and 10% of the probes lost, no area was lost in 30 rounds.

In the demo with 30 nodes, the 10 within 18 km of a resident were paused twice. The page said so after 29.9 and 30.0 s, and was ready 5.0 s after they
resumed. Publishing the result at the end of the round of the fourth miss, not the next, gave 24.2 and 25.0 s.

A hung gateway left the page ready for 37.5 s. Heartbeats now come every 10 s, not 15 s, and count for 13 s. By calculation that is 6,600 writes a
second on each of the city's 64 cores, up from 4,400, behind all alerts. The connection is kept for 25 s, because reconnections would load
a gateway that is merely busy. With both of the demo's gateways paused, the page said "Not connected" after 7.9 to 13.1 s, in four trials.

## Tabs

Electing one tab to sound would be silent if that tab had lost its connection or its permission. So every tab that has the alarm starts its
siren, says so, and stops if a higher-ranked one is sounding too. Two can overlap for the time of one message.

## History

`network cancel` failed for alerts over 30 s old because it listened as a subscriber, which drops a version that continues no
warning of its own. Restarted and chained gateways lost cancellations for the same reason.

| Option | Verdict |
|---|---|
| Let the delivery filter pass everything | Every siren and output would need its own guard against old alerts. |
| Ask the catalog | It may be down, and has no explanations. |
| `GET /v1/history` | One more TLS handshake at each reconnection, and a second path to verify. |
| `since=` on the stream, and a `PastDelivery` type (chosen) | One path for pages, chained gateways and the command. |

A past version is framed as `expired` whatever the clock says, so a gateway that boots with a slow clock cannot sound its file.
The first draft made the restore wait for live versions to expire, which also held back their cancellations. It now skips
them, and the mesh supplies them again.

## Two gateways on one topic

Read: the sources of ntfy (a42440e1) and ntfy-android (f0241634).

- A self-hosted server sends an iPhone only a message ID, which the phone fetches from the cache. `Cache: no` hid the alarm.
- A message has no lifetime of its own, and Firebase messages get no TTL. `Cache: no` never stopped those from arriving late.
- A scheduled message is deleted by a later one with its sequence ID. Android's poller keeps only the last of a sequence,
  but its stream handles each in turn.

So the alarm is cached, and the server itself replaces it after 3 minutes. A reconnecting phone can still start to sound. Only
the server's cache duration prevents that.

| Against duplicates | Verdict |
|---|---|
| A configured standby delay | Wrong by default. |
| A rank from the roster | Delays a lone gateway that is not the first. |
| Claim the alarm on the topic, then read the claims | Two round trips before the alarm, from the same burst of 60 requests. |
| Announce at start, and the last one sends (chosen) | Nothing before the alarm; about 1 s if the primary has died. |

Running the test 45 times showed a loss in the first version. ntfy's memory cache can fail with "table is locked" after it has
streamed a message. The gateway saw its own message, skipped the retry, and an iPhone would have found nothing. Only the response now
confirms a gateway's own message.

MQTT uses the same class. A status topic for each gateway would be exact, but breaks readers of `quakemesh/status`, so a healthy
gateway overrules `offline` instead. That test hung now and then: in Python 3.11, `asyncio.wait_for` inside aiomqtt
loses a cancellation that meets its result, and the gateway could not stop.

## The page's resulting rules

- It says "Ready to warn you" only while a gateway has sent something in the last 13 s, the network can warn, the sound is on and the location is
  within about 10 to 20 km of working sensors. Without a location, it assumes that the phone is at the epicenter.
- Each mesh gateway probes four sensors of each 0.05° area every 5 s. An area is lost within 30 s if its nearest working quorum is over 8 km further
  away than with all sensors, and the page then says that the sensors near you are not working.
- It sounds by the same policy as a siren, from the signed area alone. The magnitude and the distance only give the countdown and the text.
- Each alert's lifetime becomes a deadline on the phone, so neither the phone's clock nor the gateway's can silence it. After a sleep or a forward
  step of the phone's clock, the page reconnects before it trusts another event. A countdown survives a reload.
- The gateway decides which IDs are one quake. Unrelated IDs within 4 s and 30 km share one sound only while no gateway has sent both, as across a partition.
- Of several warnings, the screen shows the quake whose shaking arrives next, or else the strongest that is shaking. Dismiss also
  closes those whose shaking has arrived. A drill, or another warning's cancellation, appears only in the list if it comes
  before 3 minutes have passed since a real alarm, even a dismissed one.
- Of many tabs in one browser, the four last used are connected, and the last whose sound is on. A tab that the browser freezes disconnects.
  One tab sounds, and another takes over if it closes. All share the location and Dismiss.
- The page comes from the gateway, so it trusts the gateway and checks no signatures. Geolocation, installation and
  Web Push need HTTPS.

## Other browsers

Debian's Firefox 153 (geckodriver) and WebKitGTK 2.50 (WebKitWebDriver) ran typed coordinates, the sound test, an alarm, a
reload, a dismissal, a cancellation and an outage over the gateway's own TLS. Firefox first reported the sound as off, rightly:
it had no audio device until it was given a null sink.
