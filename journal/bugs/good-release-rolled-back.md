# Faults outside a release rolled it back on every node

**Found by:** the tester of the operator's tools (a model).

**Symptom:** Each of these stopped a rollout: a replaced server without the release's files; copying the next release
before starting it; a host who deleted `root.json` on a machine without systemd; a second run of the agent during a
trial; and a new repository copied over one whose key had been rotated.

**Cause:** Every error of an agent counted against the release. The catalog granted leases for files that it did not
have, only the systemd unit checked the consent, the agent had no lock, and the old repository's `2.root.json` was still
served.

**Fix:** The catalog grants an upgrade only while it has the whole, unexpired release, and serves no root above the
version of `root.json`. The agent checks the consent and locks its directory. A failed download or verification is
listed and retried, but does not count. `upgrade sign` replaces its files atomically.

**Test:** `tests/upgrade/test_agent.py` and `tests/upgrade/test_repository.py`.

**Follow-up:** A tester of the fix (a model) showed that a failed download by pip still withdrew a release, and that any failed
upgrade erased the node's previous release. An installation failure now counts only while no node has upgraded, and `previous`
changes only after a successful trial. That takes the space of a third environment during an upgrade.
