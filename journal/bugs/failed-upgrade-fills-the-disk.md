# A failed installation left the node's disk full

**Found by:** the tester of the operator's tools (a model).

**Symptom:** An upgrade that ran out of space left 0 bytes free, so the node saved no more picks. The rollout stalled,
and `rollout-status` gave no cause.

**Cause:** The partial environment was removed only by the next installation. The agent had to write its result to the
full disk before it could report it, and every run renewed its lease.

**Fix:** The agent removes unused environments after every lease, also an interrupted one, and reports whether or not it
could save the result. An installation that leaves under 16 MiB fails. The catalog names a node that asks again without
a result, which covers the agents of 0.2.0.

**Cost:** The agent is upgraded only by `install.sh`, so one of 0.2.0 still leaves its partial environment.

**Test:** The tests of space and of an interrupted installation in `tests/upgrade/test_agent.py`.
