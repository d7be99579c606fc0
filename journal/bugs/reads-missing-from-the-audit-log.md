# The audit log lost reads

**Found by:** the tester of the guards (a model). The other two were leads from reading the code.

**Symptom:** A read on a full disk was never listed, nor its repetition within an hour. A clock that was years ahead
erased the history. A running CSV export outlived its token.

**Cause:** A read was marked as recorded before its write, whose failure was ignored. Expiry trusted one clock, and the
export checked its token once.

**Fix:** Unsaved entries wait in memory and are retried every 2 s. Expiry needs a node's clock to agree. The export
checks its token for each page, and breaks the connection.

**Cost:** If the catalog stops while its disk is still full, those reads are only in its service log.

**Test:** `tests/catalog/test_audit_log.py`.
