# A network sensor took 57 s to reconnect after its station lost power

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** A SeedLink station was away for 3 s, and the node reconnected 57 s after its return. The manual promises 5 s.
- **Cause:** The node sends nothing after the handshake, so it drew no RST, and waited for its timeout of 60 s. OpenEEW waited for its ping, up to 10 s. The backoff of 5 s, with TCP's own, also exceeded the promise.
- **Fix:** Both set a TCP keepalive of 1 s. The backoff ends at 2 s, and an attempt to connect at 5 s.
- **Cost:** Two small packets a second on an idle connection, and an attempt every 2 s at a server that refuses.
- **Test:** `tests/node/sensors/test_lost_connections.py`, which needs CAP_NET_ADMIN.
