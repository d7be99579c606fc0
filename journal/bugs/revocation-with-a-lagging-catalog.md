# A revocation could stop new verifiers if the catalog lagged

**Found by:** an earlier review (by a model).

**Symptom:** If the catalog lacked two or more epoch changes when two of their voters were revoked, new clients and
nodes refused the chain from there on.

**Cause:** The publication chose its anchor from the catalog's changes alone, and the catalog learns of one only with a
node's upload.

**Fix:** It also asks each of `gateway_urls`, since a gateway is told of a change at once. If none answers and the
catalog lags, `publish --reset-committee` is still the remedy.

**Cost:** A revocation waits for the timeout of a gateway that does not answer.

**Test:** `test_revocation_uses_the_changes_that_only_a_gateway_has` in `tests/administration/test_committee.py`.
