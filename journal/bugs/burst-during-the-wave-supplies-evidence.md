# Open: a burst that begins during the wave can supply most of the evidence

**Found by:** the virtual campaign (seed 3953, under one message timing).

**Symptom:** A true and timely alert cited two true picks and four of a bus. Unrelated changes have since made that seed
pass. With a burst that begins within 0.4 s of the first P near the epicenter, 22 of 2,148 replayed alerts cite under
three true picks.

**Cause:** The selection prefers the latest picks, and the bus began 0.2 s after the first P wave.

**Fix:** None.

**Tried or rejected:** Preferring the highest quality among the late picks cut such alerts from 11 to 4 in the 1,614
replays on which it was chosen, but raised them from 24 to 32 in 3,216 fresh ones. Preferring early or strong picks, or
those that one neighborhood covers least, was no better than the present rule.

**Test:** `tests/seismology/test_evidence.py`, which is expected to fail.
