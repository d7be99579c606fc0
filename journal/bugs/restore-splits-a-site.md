# After a restore, two flats of one building got two sites

**Found by:** the operator's tester (a model).

**Symptom:** An applicant 3 m from a member got another site, which counts toward the three of a quorum (3 of 3).

**Cause:** A restore recovers later members from the roster, whose positions are rounded by up to 70 m.

**Fix:** After a restore, a position that has only the roster's precision stands for every position that rounds to it. The exact one could be taken from the application's copy, but imported and corrected positions have none.

**Cost:** A host up to 100 m from such a member can share its site. `move` corrects that.

**Test:** `test_neighbor_of_a_member_that_a_restore_recovered_shares_its_site` in `tests/administration/join/test_applications.py`.

**Regression:** The first version let a rounded position override an exact neighbor, and so split that building. The tester of these fixes (a model) found it. An exact neighbor now comes first, which the same test covers.
