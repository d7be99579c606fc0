# The FDSN services omitted samples, and events at a bound

**Found by:** the tester of the connectors (a model).

**Symptom:** Dataselect returned as few as 1,202 of 6,000 stored samples whose timestamps jittered. A bound equal to an
event's published magnitude or time could exclude it.

**Cause:** Overlaps were removed within one recording too. Bounds were compared with unrounded values.

**Fix:** Only the overlap between two recordings is removed. Bounds apply to the published values, and QuakeML rounds
the depth as the other formats do.

**Test:** The test of jittered times in `tests/catalog/api/test_recordings.py`, and of bounds in `test_fdsn.py` beside
it.
