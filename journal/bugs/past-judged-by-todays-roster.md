# The catalog judged past quakes by today's roster

**Found by:** the testers of storage, the guards and the console (models).

**Symptom:** After four of seven nodes were replaced, a late pick made the review cancel a real quake. A move or
revocation changed a backlog event's export and any event's warning map. Replacing a quarantined site's node put its
peak back on the public map. After a restore, an event got positions from after the quake, a revoked node's later picks
were stored, and an emergency certificate could stay unverified.

**Cause:** The catalog kept a roster only for certified events, namely the one that it had when the certificate arrived.
Rosters had no dates.

**Fix:** The catalog stores every version that it sees, as a difference from the next, with its publication time.
Events, the review and the maps use the version of the quake's time. The review leaves out picks that were uploaded
after a revocation, not nodes that are revoked now. A later quarantine takes no pick from a known event. The revocation
times, quarantined sites and recent moves that the roster now lists cover what a restored catalog missed.

**Rejected:** Storing each version whole: by calculation 6.4 MB each for 38,000 members, and every change of address is
a version.

**Cost:** One more copy of the roster in the database, and the changed records of each version. For a quake between two
versions that a restored catalog never saw, a node that moved since the backup has the backup's position.

**Test:** `tests/catalog/review/test_past_state.py`, `tests/catalog/test_roster_changes.py`, and the tests of the two
maps in `tests/catalog/api/test_recordings.py` and `tests/catalog/console/test_api.py`.
