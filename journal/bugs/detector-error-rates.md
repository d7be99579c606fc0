# Open: the detector's remaining errors

- **Found by:** the benchmarks of [detection](../../docs/detection-results.md) and [events](../../docs/events.md), which have the rates.
- **Symptom:** noise or ten stolen keys can alert a small network, a P wave that triggers few sensors is late, and thunder is seldom cancelled. A
  rupture that starts weakly alarms late, a moderate one can alarm too widely, and the last magnitude of a large one is low.
- **Tried:** no new repair. Earlier attempts are in [decision-refit](../decision-refit.md), [alarm-rule](../alarm-rule.md) and
  [magnitude](../magnitude.md).
- **Test:** `tests/seismology/test_open_faults.py`, as expected failures.
