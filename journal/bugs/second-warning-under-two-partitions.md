# A node is warned twice under a provider partition and a geographic one

- **Status:** Open.
- **Found by:** the recorded fault schedules, in 1 of 450.
- **Symptom:** In seed 70546, one quake gets the IDs 38oobmbf3ff9ma0 and 38oobmcefff9ma8, and node-000303 is warned of both.
- **History:** This is a regression. The seed passed with the [list of substitute associators](aggregators-vouched-for-a-forged-alert.md), and also before that list and the repairs that followed it. It fails since the list was removed, which repaired two other seeds.
  So the list hid either a fault of one of those repairs or an older one that depends on the schedule.
- **Cause:** Not known. The candidates are the aggregator's wait for a second signature, the handover of an untrusted certificate to substitutes, the choice of relays and the alignment of strong picks.
- **Test:** The seed moved from `tests/mesh/regression_seeds.txt` to the strict expected failures in `tests/mesh/failing_seeds.txt`.
