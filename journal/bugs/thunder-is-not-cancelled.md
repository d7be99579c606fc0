# Open: a false alert from thunder is not cancelled

- **Found by:** `benchmarks.detection.cancellation`: 1 of 19 forced alerts from thunder was cancelled.
- **Cause:** a wave is refuted only if it is weak and has stopped. Thunder is strong, and keeps triggering further sites, any of which might show a quake.
- **Tried:** a test of the speed of the later picks, against their distance from the wave's center. It cancelled 2 of 20, because the source is high, extended
  and not at that center.
- **Tried and undone (3b1de20):** a test without the speed. Nearby sites first pick long after the S wave, over seconds, while the sites beyond the reach of
  sound pick only by chance. On new seeds it cancelled 8 of 13 alerts from thunder and 6 of 16 from sonic booms, and none of 320 quakes in evenly spread networks.
  But a reviewing tester (a model) made it cancel real, shallow quakes under a town of mostly cheap sensors, with a silent second town 23 km away: an M3.4 that
  shared the ID of an M2.6 (6 of 6, and once on 54 real nodes), and an M3.3 on slow sediment (6 of 6). A cancelled quake is worse than a false alert that stays.
- **Untried:** that test, and also requiring that no seismic wave fits the later picks.
- **Test:** an expected failure in `tests/seismology/test_open_faults.py`.
