# The go-live report confirmed false alerts

**Found by:** the tester of the operator's tools (a model)

**Symptom:** A sonic boom, a quarry blast and an M1.2 at 150 km depth each confirmed an alert. An M2.9 at that depth
counted as missed.

**Cause:** The type and the depth of a reference event were ignored.

**Fix:** Only types of earthquake are read, and depth below the crust adds to the distance of a quake that confirms an alert.

**Open:** A small deep quake still counts as missed (`test_small_deep_quake_is_not_missed`, expected to fail). Adding the depth beyond 15 km, and then
beyond 70 km, removed that, but the second also excused an M5.0 at 150 km. No data supports either limit, so the report errs toward a miss.

**Cost:** None known.

**Test:** `test_only_earthquakes_are_references`, `test_alerts_are_scored_against_the_reference`
