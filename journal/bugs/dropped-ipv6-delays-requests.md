# Broken IPv6 added 15 s to each request

- **Found by:** the tester of outside reports (a model).
- **Symptom:** If a home dropped IPv6 packets and the server had an AAAA record, each upload and download first waited for its timeout.
- **Cause:** The standard library tries the addresses in turn.
- **Fix:** `http/connect.py` starts the next address, of the other family, after 0.25 s.
- **Rejected:** aiohappyeyeballs, which needs an event loop in each of the client's threads.
- **Cost:** Such a home still waits 0.25 s. One timeout of 15 s now covers all addresses.
- **Test:** `tests/http/test_connect.py`.
