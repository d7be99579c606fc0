# A reset behind routers appointed the same dead members

- **Found by:** a tester of fixes (a model).
- **Symptom:** With nine nodes behind routers and three committee members dead, drills and a cancellation still failed after
  two resets.
- **Cause:** Such nodes cannot answer the server, and the nodes that did not answer followed by rank.
- **Fix:** After those that answer, `--reset-committee` prefers nodes outside the committee that it replaces.
- **Cost:** A reset asks the catalog for that committee, and waits for it if it is unreachable.
- **Test:** `test_reset_prefers_other_nodes_to_the_silent_members_of_the_failed_committee`.
- **Limit:** The server still cannot tell which other nodes behind routers run. Revoking the lost nodes first, as the manual
  says, excludes them.
