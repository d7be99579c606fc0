# A revoked node's saved picks stopped at a fixed quota

**Found by:** the journal of the catalog's records, as a known limit.

**Symptom:** Once a revoked node had uploaded 16 MiB, including snapshots and repeats, the rest of its earlier picks
never arrived.

**Cause:** The quota, which limits what a stolen key can store, was for all time.

**Fix:** It grows by 1 MiB a day, about 10,000 picks.

**Follow-up:** The catalog still acknowledged and discarded every pick that was dated after the revocation: those of a node that kept
running, and earlier ones of a node whose clock was ahead. They are now kept among the unverified records, within the quota. Listing them
with the other picks was tried first, and undone: released documents promise that `/v1/picks` omits them. The
quota also shrank if the revocation had been recorded while the catalog's clock was ahead, and the station checks read marked picks.

**Cost:** A stolen key can store that much each day. Its picks stay marked, and the review ignores them.

**Test:** The tests of a revoked key in `tests/catalog/test_roster_changes.py`.
