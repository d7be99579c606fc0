# A node on the server's LAN undid `set-address`

**Found by:** the second tester of the operator's tools (a model).

**Symptom:** At its next check, the node was published as reachable at 192.168.1.2.

**Cause:** The registrar takes a private source for usable unless its own name resolves to a public address. Debian maps that name to 127.0.1.1.

**Fix:** A private address never replaces a public one. Taking a loopback result for a public server was rejected, because a network on one LAN has the same entry.

**Test:** `test_private_address_does_not_replace_a_public_one` in `tests/administration/test_reachability.py`.
