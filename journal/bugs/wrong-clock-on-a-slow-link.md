# A node on a slow link never corrected its clock

**Found by:** the mesh tester (a model).

**Symptom:** A node that was 10 minutes slow, with a round trip of 0.3 s, never sounded.

**Cause:** Every sample with a round trip over 0.25 s was discarded, however large the error that it showed.

**Fix:** A sample has its round trip as its tolerance, and the most precise one that agrees with the median sets the
clock. A dissenting sample starts a review at once. The case with real processes passes.

**Tried or rejected:** The first fix stored a slow sample only if it dissented. A reviewing tester (a model) showed that
two wrong peers of eleven then set the clock. An agreeing slow sample is now a vote for the present time.

**Cost:** None measured.

**Test:** The tests of a slow link, a queue and a minority in `tests/mesh/test_clocks.py`.
