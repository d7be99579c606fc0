# A gateway's details blanked the map, and showed a dead gateway as working

**Found by:** the tester of the console and the join page (a model).

**Symptoms:** Opening a gateway moved the map to 0°, 0°, also during a live alert. A killed gateway's details said "Committee reachable" and "Silent test: passed".

**Cause:** A gateway's position is a placeholder, and the details showed its last report whatever its age.

**Fix:** They open at the center of the view, and say "offline" by the rule of the readiness panel.

**Test:** `tests/catalog/console/test_gateway_popup.py`.
