# A revoked node's saved picks stopped at a fixed quota

**Found by:** the journal of the catalog's records, as a known limit.

**Symptom:** Once a revoked node had uploaded 16 MiB, including snapshots and repeats, the rest of its earlier picks
never arrived.

**Cause:** The quota, which limits what a stolen key can store, was for all time.

**Fix:** It grows by 1 MiB a day, about 10,000 picks.

**Cost:** A stolen key can store that much each day. Its picks stay marked, and the review ignores them.

**Test:** The test of a backlog above the quota in `tests/catalog/test_roster_changes.py`.
