# An OpenEEW node waited 10 s after a reset of a new connection

**Found by:** the tester of the clients (a model).

**Symptom:** If the broker reset the connection just after accepting it, the node logged a traceback, and reconnected after 10 s instead of at most 5.

**Cause:** aiomqtt waits for a subscription's answer until its timeout, even on a lost connection. It also registers a closed socket for writing.

**Fix:** The subscription ends with the connection. The node shares the gateway's check of the socket.

**Follow-up:** A tester of the fix (a model) showed the same wait after a loss before CONNACK, as behind a port proxy whose broker is down. aiomqtt ignores
a disconnection in that state. The shared client now fails the connection attempt at once, for gateways too.

**Test:** `test_input_reconnects_at_once_after_a_reset_of_a_new_connection`
