# A node whose clock was just under 30 s fast stayed unwarned

**Found by:** the stricter history checker, with seed 2278.

**Symptom:** A node that had been offline since its boot, 29 s fast, received a live alert and never sounded.

**Cause:** The alert looked expired, but its time of issue still looked fresh, so the node did not ask for the time. The
correction at its next heartbeat was a step back, which invalidates older alerts.

**Fix:** A live announcement that has expired on the own clock also starts a probe.

**Cost:** None measured.

**Test:** The last test of `tests/mesh/test_clocks.py`, and seed 2278.
