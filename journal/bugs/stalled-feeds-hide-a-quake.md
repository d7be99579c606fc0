# Stalled SeedLink feeds hid a quake

**Found by:** the second tester of the sensors' fixes (a model)

**Symptom:** Five homes within 1.2 km picked an M5.5, and the feeds of six stations stopped 1 s before it. No alert
came, in 2 of 2 runs.

**Cause:** Counting late stations as working sites, the fix for a false alert, made the homes look like a local source.
Nothing searched again when the feeds were found dead.

**Fix:** The loss of a late site starts a search over all unclaimed picks.

The alert then came after 8.0 s (one run, load average 24), and after 2.2 and 2.7 s with healthy feeds of 6 s packets.
So late sites are no longer awaited if most timely sites have sustained shaking of three times `strong_shaking_m_s2`.
By default that is 0.27 to 0.41 m/s², at least seven times the median peak of a generated bus.

**Rejected:** Not counting late stations at all. A burst at the homes then sounded every siren, with no fault.
The first version of the exception let 0.8 m/s² at four sites within 150 m alert, as a tester (a model) showed. It now needs
mostly timely picks, spread over a radius of at least 200 m.

**Cost:** A local source of that strength and extent can alert if no timely site is outside it, as it can in a compact network.

**Still open:** Weaker shaking waits for the late picks, or until their feeds are found dead. Until then the detector has
the same input from a quake as from a strong local source, so any rule either waits or alerts for both.

**Test:** `test_quake_alerts_once_late_sensors_are_found_dead` and `test_adjacent_homes_alert_in_time_when_late_feeds_stop`,
whose cases at 0.25 m/s² are expected to fail.
