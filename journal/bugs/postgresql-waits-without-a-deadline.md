# Ingest waited for PostgreSQL without limit, while /health answered 200

**Found by:** the storage tester (a model).

**Symptom:** When one catalog host lost power inside a write transaction, no process stored another upload. When a
primary was stopped by SIGSTOP and its standby promoted, ingest stayed on the primary until a restart.

**Cause:** The orphaned session kept the advisory write lock, and nobody's wait for it had a timeout. The client had
only TCP timeouts, which a hung server's kernel satisfies. `/health` ran one read, on another connection.

**Fix:** A writer that waits for the lock terminates a holder that has been waiting for its client for 10 s. The server
gets TCP timeouts and a statement timeout for each session, and the client closes a connection that gives no answer for
30 s. `/health` has a deadline, takes the write lock, and fails after a failed or overdue commit, so also on a full
SQLite disk.

**Rejected:** `idle_in_transaction_session_timeout`, without a trial: it does not cover a client that stops in the
middle of a statement or of its result.

**Cost:** A query that needs over 30 s on PostgreSQL gets 503. Migrations and restores have an hour for each statement.

**Test:** `tests/catalog/test_database_deadlines.py`.
