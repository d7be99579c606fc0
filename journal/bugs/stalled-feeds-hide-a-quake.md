# Stalled SeedLink feeds hid a quake

**Found by:** the second tester of the sensors' fixes (a model)

**Symptom:** Five homes within 1.2 km picked an M5.5, and the feeds of six stations stopped 1 s before it. No alert
came, in 2 of 2 runs.

**Cause:** Counting late stations as working sites, the fix for a false alert, made the homes look like a local source.
Nothing searched again when the feeds were found dead.

**Fix:** The loss of a late site starts a search over all unclaimed picks.

**Still open:** The alert then comes after 8.0 s (one run, load average 24), against 0.6 s when late stations were not
counted. With healthy feeds of 6 s packets it took 2.2 and 2.7 s, against 0.6 s in release 0.2.0. Not counting them let
a bus sound every siren, with no fault. Untried: accept strong, lasting shaking when all timely sites have picked.

**Test:** `test_quake_alerts_once_late_sensors_are_found_dead`; `test_adjacent_homes_alert_in_time_when_late_feeds_stop`
is expected to fail.
