# Open: an export's replay can differ from the first alert

**Found by:** the journal of the export, and the console's tester (a model).

**Symptom:** `python -m benchmarks.event_export --first-seed 7110 --seed-count 4` gave, over 16 replays, a median
difference of 0.00 in magnitude and 0.03 km, and at worst 0.33 and 5.5 km.

**Cause:** A fit depends on earlier fits, and a snapshot does not hold the instants at which the associator evaluated.

**Fix:** None has been tried. It needs those instants in the snapshot, and an input of `replay` for them.

**Test:** The unaided replay in `tests/catalog/test_event_export.py`, marked as expected to fail.
