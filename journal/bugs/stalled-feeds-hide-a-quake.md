# Stalled SeedLink feeds hid a quake

**Found by:** the second tester of the sensors' fixes (a model)

**Symptom:** Five homes within 1.2 km picked an M5.5, and the feeds of six stations stopped 1 s before it. No alert
came, in 2 of 2 runs.

**Cause:** Counting late stations as working sites, the fix for a false alert, made the homes look like a local source.
Nothing searched again when the feeds were found dead.

**Fix:** The loss of a late site starts a search over all unclaimed picks.

**Still open:** The alert then comes after 8.0 s (one run, load average 24), and after 2.2 and 2.7 s with healthy feeds of 6 s
packets, against 0.6 s in release 0.2.0.

| Tried and undone | Gain | Why it failed |
|---|---|---|
| Not counting late stations | 0.6 s | A bus sounded every siren. |
| Not awaiting them at three times `strong_shaking_m_s2` (`efc754a`) | An M5.5 alerted in 0.63 s (one run), and a burst of 0.2 m/s² did not. | Bursts of 0.5 and 0.8 m/s² at four homes alerted in 5 of 5 runs of a tester (a model), against 0 of 2 before. |
| The same, only for timely picks over a radius of 200 m (`b8184eb`) | It refused those bursts. | They alerted with the homes 450 m apart. |

Until the late stations report or are found dead, a quake and an equally strong local source give the detector the same input. Any rule
therefore waits for both or alerts for both.

**Test:** `test_quake_alerts_once_late_sensors_are_found_dead`. `test_adjacent_homes_alert_in_time_when_late_feeds_stop` is expected
to fail: its input is that of `test_late_sensors_count_against_a_local_source_only`, which must not alert.
