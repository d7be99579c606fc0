# A revocation could stop new verifiers if the catalog lagged

**Found by:** an earlier review (by a model).

**Symptom:** If the catalog lacked two or more epoch changes when two of their voters were revoked, new clients and
nodes refused the chain from there on.

**Cause:** The publication chose its anchor from the catalog's changes alone, and the catalog learns of one only with a
node's upload.

**Fix:** It also asks every gateway and reachable witness at its mesh address, since the committee tells those of a
change at once. If none answers, and two keys have been revoked within a day, the publication resets the committee.

**Cost:** A revocation waits 2 s if one of those members does not answer. A reset during a quake can give it a second ID.

**Test:** The tests of revocations in `tests/administration/test_committee.py`.
