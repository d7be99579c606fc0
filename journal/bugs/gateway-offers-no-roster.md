# A gateway never offered a lost roster

**Found by:** the operator's tester (a model).

**Symptom:** Only a gateway had the roster that revoked a node. After a restore and a publication, the node was a member
again.

**Cause:** The generated `gateway.toml` had no `registrar_url`.

**Fix:** It has one now. A gateway uses it only for offers, since its address is the organizer's to set.

**Cost:** Enrolled gateways need that line added by hand.

**Test:** `test_gateway_offers_its_roster`
