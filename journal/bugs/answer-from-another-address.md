# A server with a second IP address relayed for no home

**Found by:** the second tester of the core (a model).

**Symptom:** The server's published address was not its default source, as with a floating or a static address. Homes behind symmetric routers, and those with only IPv6, never sounded (5 of 5 runs, with no fault).

**Cause:** The sockets are bound to the wildcard address, so the answer to a keepalive left from the default one, and the home's router dropped it.

**Fix:** One socket class for both families reads each datagram's destination, and answers that peer from it. It replaces the event loop's transport, which cannot. A host with one address records nothing, and sends as before.

Sending from the roster's address was rejected, because behind a provider's one-to-one NAT that address is not local.

**Changed test:** The test of a stalled link replaced the transport, and now makes the socket refuse.

**Test:** `test_answer_comes_from_the_address_that_the_peer_wrote_to` in `tests/node/test_endpoint.py`.
