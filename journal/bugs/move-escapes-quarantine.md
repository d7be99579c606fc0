# Another spelling split a site in two

**Found by:** the tester of the operator's tools (a model)

**Symptom:** `move --site "d "`, or a decomposed accent, put a node at a new site. It escaped the quarantine of `d`, and
two buildings made a quorum of three sites.

**Cause:** Only the CSV reader normalized IDs.

**Fix:** `move` normalizes its site likewise, and the registry refuses any other spelling of a new ID.

**Cost:** None known. A site that was split earlier must be moved again.

**Test:** `test_another_spelling_of_a_site_does_not_escape_its_quarantine`,
`test_another_spelling_of_a_node_id_is_refused`
