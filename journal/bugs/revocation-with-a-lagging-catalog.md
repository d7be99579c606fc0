# A revocation could stop new verifiers if the catalog lagged

**Found by:** an earlier review (by a model).

**Symptom:** If the catalog lacked two or more epoch changes when two of their voters were revoked, new clients and
nodes refused the chain from there on.

**Cause:** The publication chose its anchor from the catalog's changes alone, and the catalog learns of one only with a
node's upload.

**Fix:** It also asks every gateway and reachable witness at its mesh address, since the committee tells those of a
change at once, and each of `gateway_urls` by HTTP. If none answers and the catalog lags, the server cannot know of the
changes, and `publish --reset-committee` is the remedy.

**Cost:** A revocation waits 2 s if one of those members does not answer, and for the timeout of each such URL.

**Test:** The last three tests of `tests/administration/test_committee.py`. The one in which no member answers is expected to fail.
