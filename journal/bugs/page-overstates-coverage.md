# The page was ready 34 km from the nearest sensor

**Found by:** the tester of the resident's page (a model), in Chromium

**Symptom:** "Ready to warn you" far outside the network, and between two towns. The shaking map also called its
strongest cell the hardest-hit area, although the epicenter had no cell.

**Cause:** Coverage was one circle around all sensors, rounded up.

**Fix:** The status also lists the 0.05° areas within 14 km of an area with unquarantined sensors that have a quorum
nearby. The map's text speaks of measured areas.

**Cost:** About 10 bytes for each row of areas in every heartbeat; a city has about 13 rows, by calculation.

**Test:** `test_coverage_excludes_the_gap_between_two_towns`

**Second fix:** The areas came from the roster, so the page stayed ready while all nearby sensors were dead. They now come from
[probes](../resident-page.md#coverage).
