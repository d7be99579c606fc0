# The checker judged versions that only revoked nodes received

**Found by:** the tester of the failing seeds (a model).

**Symptom:** Seed 9702455 failed with an unmerged ID, although every valid member had seen the merge.

**Cause:** Four revoked nodes updated a shared ID among themselves. The history omitted the IDs that only such nodes
received, but not such versions.

**Fix:** It omits exactly the versions that no valid member received.

**Cost:** None.

**Test:** Seed 9702455 in `tests/mesh/regression_seeds.txt`.
