# Stalled SeedLink feeds hid a quake

**Found by:** the second tester of the sensors' fixes (a model)

**Symptom:** Five homes within 1.2 km picked an M5.5, and the feeds of six stations stopped 1 s before it. No alert
came, in 2 of 2 runs.

**Cause:** Counting late stations as working sites, the fix for a false alert, made the homes look like a local source.
Nothing searched again when the feeds were found dead.

**Fix:** The loss of a late site starts a search over all unclaimed picks.

**Still open:** The alert waits for the first station's pick, or for the 10 s that the longest record can take. With records of 6 s it took 8.0 s after
a stop, and 2.2 and 2.7 s with healthy feeds, against 0.6 s in release 0.2.0. With nine stations whose records of 1 s arrive 3 s late, it took 8.9 s and
4.4 s; release 0.2.0 gave no alert in 22 s, and took 4.6 s. Those are single runs with real processes, at a load average of 50 to 75.

| Tried and undone | Gain | Why it failed |
|---|---|---|
| Not counting late stations | 0.6 s | A bus sounded every siren. |
| Not awaiting them at three times `strong_shaking_m_s2` (`efc754a`) | An M5.5 alerted in 0.63 s (one run), and a burst of 0.2 m/s² did not. | Bursts of 0.5 and 0.8 m/s² at four homes alerted in 5 of 5 runs of a tester (a model), against 0 of 2 before. |
| The same, only for timely picks over a radius of 200 m (`b8184eb`) | It refused those bursts. | They alerted with the homes 450 m apart. |
| Taking a feed for dead 3 s after its longest recent pause (`6eac00a`) | 3.0 s instead of 8.9 s after a stop. | A burst of 0.3 m/s² during a stall of 6 s sounded every siren in 2 of 2 runs of a tester (a model). Bursts are far more common than quakes. |

Until the late stations report or are found dead, a quake and an equally strong local source give the detector the same input. Any rule
therefore waits for both or alerts for both.

**Test:** `test_quake_alerts_once_late_sensors_are_found_dead`. `test_adjacent_homes_alert_in_time_when_late_feeds_stop` is expected
to fail: its input is that of `test_late_sensors_count_against_a_local_source_only`, which must not alert. So is
`test_late_sensors_are_no_witnesses_against_late_picks`: see [the reason](silent-witness-cannot-pick.md).
