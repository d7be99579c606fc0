# Protocol 2: complete versions

## Problem

Receivers consumed transitions. The newest version did not say what earlier ones had alarmed, so a receiver that skipped versions missed its alarm when
the estimate fell: 9% of those due one in four M4.0 quakes, in virtual time. A review attributed 46 of 312 recorded bugs to such guesses. The signed formats were
frozen by the code that ran beside earlier releases, and the largest datagram had one spare byte. No physical sensor runs the product yet, so the format changed once, for all redesigns.

## The form of the alarm area

It must merge without order, hold forecasts from a source and from observed shaking, fit a datagram, and be evaluated in a service worker. Only the last option was built.

| Option | Verdict |
|---|---|
| The highest alarm magnitude so far | One point source again. It cannot describe two towns. |
| A raster | 1,400 km² in 2 km squares is 350 values, and a forecast reaches hundreds of km beyond the network. |
| Several equivalent sources | 7 bytes each, but every receiver needs the ground-motion model, and a refit changes what stored alerts meant. |
| A radius for each whole intensity | Thresholds such as 4.5 need a separate peak, and absent contours need special cases. |
| **A center, and the intensity at 14 fixed distances** | 18 bytes. The merge is a maximum for each center and distance, so it is exactly commutative, associative and idempotent. |

Linear interpolation stays within 0.15 intensity units of the relation for M4.5 to M7.5, out to 245 km. A first spacing, with 100 and 160 km adjacent, erred by 0.19.

A signed area has at most eight zones. `limit_area` removes the zone that another can cover with the least growth. Its first version raised both ends of a
segment by the deficit, and Hypothesis found that clipping at intensity X then left 0.14 uncovered. Raising only the far end cannot exceed the near one.

The largest message grew from 1,200 to 1,380 bytes, and a relayed one to 1,460 with its IPv4 and UDP headers. That fits PPPoE (1,492) and DS-Lite (1,460), but not a
tunnel of 1,280 or 1,420 bytes without fragmentation. Only an alert with eight links and eight zones comes near it.

## Later fields

The plan was to sign the bytes as sent. Votes sign the redacted alert, which is not what the mesh sends, so a certificate would have carried the solution and the area twice, about
300 bytes. An alert has a signed opaque `extension` instead, which gives later releases the same freedom. The key directory does sign its bytes as sent.

Stored certificates need no migration: an alert whose new fields all have their defaults is signed in its old, shorter form.
