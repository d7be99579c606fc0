# The go-live report confirmed false alerts

**Found by:** the tester of the operator's tools (a model)

**Symptom:** A sonic boom, a quarry blast and an M1.2 at 150 km depth each confirmed an alert. An M2.9 at that depth
counted as missed.

**Cause:** The type and the depth of a reference event were ignored.

**Fix:** Only types of earthquake are read, and depth below the crust adds to the distance. For a missed quake, only depth beyond
70 km does: the first fix also excused a felt quake at 65 km.

**Cost:** None known.

**Test:** `test_only_earthquakes_are_references`, `test_alerts_are_scored_against_the_reference`
