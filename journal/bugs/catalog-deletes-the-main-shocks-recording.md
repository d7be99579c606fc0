# The catalog deleted a main shock's recording first if it had a gap

**Found by:** the storage tester (a model).

**Symptom:** Above its share, a node kept an aftershock's samples and lost those of the main shock.

**Cause:** A recording with a gap has no peak, and those without one were sorted last.

**Fix:** Such a recording is ranked by the samples that it has, as on the node.

**Test:** The test of a recording without a peak in `tests/catalog/api/test_recordings.py`.
