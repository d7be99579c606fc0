# Any HTTP 403 told the host to delete the key and the log

- **Found by:** the guards tester (a model).
- **Symptom:** Behind a web filter, `node status` said that a working node was removed, and advised emptying its
  directory.
- **Cause:** The status code of a roster request is not authenticated.
- **Fix:** The catalog's encrypted receipt now says whether the node is revoked, and a 403 only prompts an upload. The
  advice for a revoked or cloned node is to wait for an empty backlog, and to move the directory aside.
- **Cost:** None.
- **Test:** `test_only_an_authenticated_receipt_shows_a_revocation`.
