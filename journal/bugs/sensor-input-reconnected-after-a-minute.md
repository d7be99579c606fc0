# A network sensor took 57 s to reconnect after its station lost power

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** A SeedLink station was away for 3 s, and the node reconnected 57 s after its return. The manual promises 5 s.
- **Cause:** The node sends nothing after the handshake, so it drew no RST, and waited for its timeout of 60 s. OpenEEW waited for its ping, up to 10 s. The backoff of 5 s, with TCP's own, also exceeded the promise.
- **Fix:** Both set a TCP keepalive of 1 s. The backoff ends at 2 s. With TCP's attempts at 0, 1, 3 and 7 s, and the timeout of 10 s, no two are over 5 s apart.
- **Failed:** A timeout of 5 s to connect. It included the name's lookup, which takes 5.01 s while the first name server is down, so the node never connected. A tester of the fix (a model) found that.
- **Cost:** Two small packets a second on an idle connection, and an attempt every 2 s at a server that refuses.
- **Test:** `tests/node/sensors/test_lost_connections.py`, which needs CAP_NET_ADMIN.
