# Open: the detector's remaining errors

- **Found by:** the benchmarks of [detection](../../docs/detection-results.md) and [events](../../docs/events.md), which have the rates.
- **Symptom:** noise or ten stolen keys can alert a small network, a P wave that triggers few sensors is late, and thunder is seldom cancelled. A
  rupture that starts weakly alarms late, a moderate one can alarm too widely, and the last magnitude of a large one is low.
  Ten keys that each send a random pick every 2 s alerted 40 nodes in 3 of 16 runs.
- **Tried:** [three changes to the magnitude](late-and-needless-alarms.md), and no new repair of the rest. Earlier attempts are in [decision-refit](../decision-refit.md), [alarm-rule](../alarm-rule.md) and
  [magnitude](../magnitude.md).
- **Test:** `tests/seismology/test_open_faults.py`, as expected failures.
