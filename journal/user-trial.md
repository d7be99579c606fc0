# A trial of the users' jobs

A model that had written none of these features did each job from the manual. It read the source only for the pages' element IDs, the test doubles, and to repair a fault.

The network had eight nodes, a gateway, the catalog and the registrar, all production commands on one machine's loopback, with Chromium, ntfy and ObsPy 1.5.2.
These parts were not real: the ground motion (decaying sine waves), the LSM6DS3 (an emulator), the sound card and relay (pipes), `systemctl` and `raspi-config`, and the
push service (a local server, whose decrypted messages were dispatched to the real service worker). Each time is from one run, and those of whole jobs are a script's, not a person's.

| Job | Result | Time |
|---|---|---|
| Create a network, take eight applications, approve them, enroll from boot files | Done, with fault 1 | 100 s, with the next row |
| Set up a chip at the first boot | Done. It later picked a quake. | 15 s of calibration |
| Notice | On the page and ntfy, and by push | 0.2 s or less; push 6 s |
| Drill of one site, and its cancellation | Only that site's audio and relay started | 0.5 s from starting the command |
| Three places, push, ntfy links, test alarms | Done, with fault 2 | A test alarm takes 5 s |
| Quake | Two sirens, three ntfy topics, push and the page alarmed | First alert 1.7 s after the origin, and all within another 0.4 s |
| Rescuers' map, with two nodes killed at the S wave | Done, with fault 3. It listed exactly those two. Both exports were downloaded. | Peaks 6.3 s after the origin, silent sites 7.9 s |
| Delivery report | Sirens, page and push were counted. A killed siren was unknown. | Within 2 minutes; push after reopening the page |
| ObsPy, up to `remove_response`, and bulk requests | Done | 4 s; half of the recordings were there 103 s after the origin |
| `network coverage --population` | Done, with fault 4 | 2.8 s for 6,400 cells |

Not tried: the city's size, TLS, systemd, an iPhone's steps, the other chips, and ShakeMap's readers.

## Faults, now repaired

1. **A wrong sign was approved.** In a network without members, edit one longitude of `applications.csv` to `122.224`, and run `approve --file`. The edited rows were compared
   only with each other. They are now compared with the submitted positions.
2. **A notification understated the shaking.** With three places, a version is pushed once for each area, and the last copy set the text: "school: strong" became "Work: light"
   after 0.1 s. The text of the most strongly shaken area now stays.
3. **One invalid row emptied the ranking of facilities,** such as one without a latitude. A facility with a wrong sign got intensity 1, without an error. Invalid rows are now skipped,
   and both mistakes are reported. The second is checked only for the farthest facility, which keeps its intensity of 1.
4. **The columns `INTPTLAT20`, `INTPTLON20` and `POP20` of US Census blocks were refused.**

Each has a test that failed before the repair. The other bad input got a clear message: wrong coordinates on both pages, a fourth place, a truncated link, a used or mistyped code,
a missing I²C bus, an unknown site or language, a projected population file, and a wrong token.

## Found, and not changed

- Push alarms start up to 60 s after the page says that notifications are on, although its test alarm already works. A drill 15 s after new keys were registered was still encrypted with the old ones. The residents' guide now says so.
- `drill --site` reports success for a site without a siren. The guide now says so.
- In a sparse network, a station of the ShakeMap export can be a single home, to 1 km. The guide now says so.
- Three places mean three pushes for each alarm or notice. The later two replace the sounding notification silently. Whether a phone then cuts the sound short needs a real phone.
- The facilities file refuses the headers `lat` and `lon`, which the population file accepts.
