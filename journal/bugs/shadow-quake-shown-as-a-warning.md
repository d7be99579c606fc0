# The console showed a quake of shadow mode as a warning that was given

**Found by:** the console's tester (a model).

**Symptom:** After the network went live, such an event said "Alert" and gave each area's seconds of warning.

**Cause:** Events did not record the mode.

**Fix:** An event is marked by the roster's signed times of shadow mode, and the page labels it and its map. A migration
marks earlier events by the roster that was kept for them.

**Test:** The test of shadow mode after going live in `tests/catalog/console/test_page.py`.
