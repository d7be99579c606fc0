# The registrar was healthy although it could not publish the first roster

**Found by:** the tester of the operator's tools (a model), as a lead

**Symptom:** `/health` stayed 200 however long the first publication failed.

**Cause:** The first roster waits for five nodes, so the check exempted it altogether.

**Fix:** The exemption ends when five nodes have enrolled.

**Cost:** If the first four enrolled long before, `/health` is 503 for the up to 2 s until the publication.

**Test:** `test_first_roster_is_overdue_once_a_committee_has_enrolled`
