# After a restore, a revoked gateway was a node

- **Found by:** the operator's tester (a model).
- **Symptom:** `replace` then added a sensor node at latitude 0, longitude 0 in place of a gateway.
- **Cause:** A roster does not record the kind of a revoked member, and the restore took it for a node.
- **Fix:** A revoked member with the placeholder station of a gateway is a gateway. That also works for existing rosters.
- **Cost:** None.
- **Test:** `test_revoked_gateway_is_replaced_with_a_gateway`.
