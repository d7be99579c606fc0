# A server with a second IP address relayed for no home

**Found by:** the second tester of the core (a model).

**Symptom:** The server's published address was not its default source, as with a floating or a static address. Homes behind symmetric routers, and those with only IPv6, never sounded (5 of 5 runs, with no fault).

**Cause:** The sockets are bound to the wildcard address, so the answer to a keepalive left from the default one, and the home's router dropped it.

**Fix:** One socket class for both families reads each datagram's destination, and answers that peer from it. It replaces the event loop's transport, which cannot. A host with one address sends as before.

Sending from the roster's address was rejected, because behind a provider's one-to-one NAT that address is not local.

The first version remembered for each local address whether it is the default. One node on the server itself then brought the bug back (6 of 10 starts), as the tester of this fix (a model) showed. It is now remembered for each peer's host,
which costs one route lookup for each peer in 10 s.

**Changed test:** The test of a stalled link replaced the transport, and now makes the socket refuse.

**Tests:** `test_answer_comes_from_the_address_that_the_peer_wrote_to` and the next one in `tests/node/test_endpoint.py`.
