# Readiness was green while nobody could be warned

**Found by:** the console's tester (a model).

**Symptom:** The panel was green without any gateway or siren, with every siren failing, with 26 of 30 nodes
quarantined, and while the catalog was down. A gateway that never started stayed amber. The coverage line mixed two
polls, and a revoked node's popup looked healthy.

**Cause:** The panel listed known failures, so that what was absent or unknown counted as fine. A quarantine was exempt
as the operator's own decision.

**Fix:** There are lines for failed sirens, a missing gateway and shadow mode. A gateway without a report is red, a
quarantine counts as a loss, and a failed poll replaces the panel with "Unknown". One response carries all coverage
counts. A report or a lease that is dated in the future, after a clock error, has expired.

**Test:** The tests of readiness and of the popup in `tests/catalog/console/test_page.py`, and of quarantine and the
clock in `test_api.py` beside it.
