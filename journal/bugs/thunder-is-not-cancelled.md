# A false alert from thunder was not cancelled (partly open)

- **Found by:** `benchmarks.detection.cancellation`: 1 of 19 forced alerts from thunder was cancelled.
- **Cause:** a wave was refuted only if it was weak and had stopped. Thunder is strong, and keeps triggering further sites, any of which might show a quake.
- **Fix:** a third test. Nearby sites first pick long after the S wave, over seconds, while the sites beyond the reach of sound pick only by chance.
  A quake among the picks would trigger those too.
- **Result:** on the seeds used for tuning, 16 of 22 from thunder and 13 of 25 from sonic booms. [events.md](../../docs/events.md#automatic-cancellation) has new seeds.
- **Cost:** none found. The test never held for 200 quakes of M2 to M4.5 with thunder within 3 s, near their epicenter.
- **Tried:** fitting the speed of the later picks against their distance from the wave's center: 2 of 20. The source is high and extended, and not at that center.
- **Open:** thunder that triggers under ten further sites, or a network that has no 20 sites beyond its reach. Returning power has no test.
- **Test:** `tests/seismology/test_thunder.py`, and an expected failure in `test_open_faults.py`.
