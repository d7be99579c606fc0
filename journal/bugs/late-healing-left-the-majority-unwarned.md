# A partition that healed late left the side of the majority unwarned

**Found by:** the mesh tester (a model).

**Symptom:** The partition healed 19 to 26 s after an emergency alert. The three committee members and the subscriber
were never warned.

**Cause:** That side refuses an emergency certificate, and its associators got no picks, since summaries repeat them for
only 3 s.

**Fix:** An associator that holds such a certificate polls its cells until it is warned or the alert expires. The case
with real processes passes. The detector had to be fixed too: it missed a marginal quorum whose picks arrive all at once.

**Cost:** A forged certificate makes the district of its evidence poll for up to 30 s.

**Test:** The tests of late healing in `tests/mesh/test_partial_connectivity.py`.
