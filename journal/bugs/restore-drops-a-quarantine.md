# A restore dropped a quarantine

**Found by:** the tester of the operator's tools (a model)

**Symptom:** A site whose only node had been replaced was no longer quarantined after a restore.

**Cause:** The roster flagged only active nodes, and `restore` replaced the backup's sites with those of flagged nodes.

**Fix:** The roster's header lists the quarantined sites. With an older roster, only a site that has an active node can
be released.

**Cost:** A new header field, which earlier releases ignore.

**Test:** `test_quarantine_of_a_site_without_an_active_node_is_restored`
