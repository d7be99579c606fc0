# The go-live report confirmed false alerts

**Found by:** the tester of the operator's tools (a model)

**Symptom:** A sonic boom, a quarry blast and an M1.2 at 150 km depth each confirmed an alert. An M2.9 at that depth
counted as missed.

**Cause:** The type and the depth of a reference event were ignored.

**Fix:** Only types of earthquake are read, and depth below the crust adds to the distance of a quake that confirms an alert.

**Second fix:** A small deep quake still counted as missed. Adding the depth beyond 15 km, and then beyond 70 km, to the distance removed that, but the second also
excused an M5.0 at 150 km. The report now uses the [relation with a depth term](../depth-term.md), with a margin of two standard deviations.

**Cost:** None known.

**Test:** `test_only_earthquakes_are_references`, `test_small_deep_quake_is_not_missed`, `test_alerts_are_scored_against_the_reference`
