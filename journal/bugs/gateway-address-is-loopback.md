# A gateway got a loopback address

**Found by:** the tester of the operator's tools (a model)

**Symptom:** The documented `add-gateway` stored 127.0.1.1.

**Cause:** Debian maps a machine's own name to that address.

**Fix:** A name that resolves to a loopback address is refused, unless the whole network is local.

**Cost:** The organizer must then type the IPv4 address.

**Test:** `test_loopback_address_is_refused_in_a_network_of_several_machines`
