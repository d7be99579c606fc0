# Open: in a dense district, alarms are late or needless

- **Found by:** the [city runs](../city-runs.md#the-late-version-that-sounds).
- **Symptom:** the version that sounds can come after the S wave, and a quake of M2.5 to M3.5 can alarm residents who feel little.
- **Cause:** most sampled records are bare triggers, which dilute the few long ones. And a small quake's estimate can exceed M4 for one version.
- **Tried:** the variants below, without a refit of the amplitude model. A lighter tail for the misfit of the peaks was dropped on the training cases: it
  changed late alarms from 8.6 to 8.5%, and raised the last magnitude's RMS error from 0.65 to 0.68.
- **Result:** each trades one error for another, or a dense network for a sparse one, so none was adopted.
- **Since then:** the [alarm from the observed shaking](../alarm-from-shaking.md) removed most late alarms, and the city-wide alarm for a small quake. Two cases remain.
  A shallow rupture that is weak for longer than its S wave needs is late for everyone above it. And a quake under M3.5 can alarm a part of a compact network that feels little:
  up to 40% of a pilot with the [later rule](../alarm-from-first-picks.md), although the recorded M3.2 now alarms nobody. The table below predates both changes.
- **Test:** the two tests for a dense district, one of them an expected failure, in `tests/seismology/test_open_faults.py`.

Each row has 350 test cases of `benchmarks.alarms` for each network: 50 of every family but `outside` and `pilot`. *Late* is the share of strongly shaken
residents who were alarmed after the S wave. *Needless* is for small finite ruptures and small generated quakes.

| Variant | 1,000 nodes on 37 km²: late | Needless | 100 nodes on 1,400 km²: late | Needless |
|---|--:|---|--:|---|
| Present | 6.7% | 4.8%, 6.8% | 3.1% | 0.8%, 4.3% |
| The alarm rule's pivot 0.15 lower | 5.8% | 7.2%, 7.7% | 2.5% | 1.6%, 4.7% |
| The pivot 0.3 higher | 10.4% | 3.2%, 5.7% | 4.6% | 0.1%, 2.0% |
| Peaks weighted by their record's duration, up to 1 s | 6.3% | 4.5%, 7.0% | 3.9% | 0.8%, 3.9% |
| The same, with a sample that favors the earliest sites | 5.5% | 5.1%, 9.0% | 3.9% | 0.8%, 3.9% |
