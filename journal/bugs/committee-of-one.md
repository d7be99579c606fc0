# An early publication appointed a committee of one

**Found by:** the tester of the operator's tools (a model)

**Symptom:** `publish` ran with one enrolled node, which never started. Drills failed for good, also after its
revocation.

**Cause:** Vacancies are filled by a majority of the current committee.

**Fix:** While the previous roster has too few nodes for an alert, a change of nodes appoints a new committee. No
quake's ID can be lost by that. Refusing the publication would have broken documented steps.

**Cost:** None known. Three tests that used a roster of one or two nodes for brevity now use a larger one, with the same
assertions.

**Test:** `test_committee_of_an_early_publication_is_replaced`
