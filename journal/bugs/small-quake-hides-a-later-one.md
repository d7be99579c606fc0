# For up to a minute after any small quake, a large one could warn nobody

- **Found by:** the core tester (a model), on the real programs and without any fault.
- **Symptom:** a shallow M6 45 s after an M3.2 got no alert, nor did an ordinary M6 32 s after an M2.1. Of 400 random pairs 3 to 58 s apart on 6 to 20
  nodes, half with a shallow second quake, 63 had no timely alert for it that was valid for 12 s more.
- **Cause:** any horizontal wave was attributed to any quake of the last 60 s, but the P wave of a shallow quake is horizontal too. And the uncertain
  distance of a tiny quake allowed an S wave or a rupture of 30 s. An absorbed wave is meant to raise the first alert instead, which by then has
  expired.
- **Fix:** polarization absorbs a wave only while the known quake can still shake. From 15 s on, nothing absorbs a wave whose median peak is eight
  times that of the known quake. Three of the 400 remain: horizontal waves 14 to 29 s after a poorly located quake, and not much stronger than its S
  wave could be.
- **Regression:** a reviewing tester (a model) found that the S wave of a quake 130 to 220 km away then got a second ID, in 16 of 24 cases. A small network puts
  such a source far too near. A horizontal wave with the moveout of that S wave is now absorbed for 36 s, unless it is eight times as strong. Of 40 quakes 60 to
  220 km away, 4 have a second ID, as before both changes. With that and the new coda weights, 1 of the 400 pairs fails.
- **Second regression:** another tester (a model) found that in a small network, any shallow quake at the same epicenter has that moveout, so 39 of 40 were hidden
  25 to 34 s after a local one. The delay is now also limited to four times what the known quake's distance allows. That hides none of the 40, and 4 of the 40
  regional quakes have a second ID. A ratio of 3 gave 0 and 8, and one of 5 gave 4 and 2.
- **Cost:** none in `identity`: of 400 single real and simulated quakes, the same 8 have a second ID.
- **Test:** the tests of a shallow quake and of an expiring alert in `tests/seismology/test_identity.py`.
