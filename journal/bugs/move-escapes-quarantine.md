# A trailing space escaped a quarantine

**Found by:** a tester (a model), by reading

**Symptom:** `move --site "d "` put a node at a new site, outside the quarantine of `d`.

**Cause:** Only the CSV reader normalized IDs.

**Fix:** `move` uses the same normalization.

**Cost:** None known.

**Test:** `test_another_spelling_of_a_site_does_not_escape_its_quarantine`
