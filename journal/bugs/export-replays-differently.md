# An export's replay differed from the first alert

**Found by:** the journal of the export, and the console's tester (a model).

**Symptom:** `python -m benchmarks.event_export --first-seed 7110 --seed-count 4` gave, over 16 replays, a median
difference of 0.00 in magnitude and 0.03 km, and at worst 0.33 and 5.5 km.

**Cause:** A fit depends on earlier fits, and a snapshot did not hold the instants at which the associator evaluated. The export also mixed
the inputs of all three associators, and applied the final liveness from the start.

**Fix:** A snapshot has the origin time of its proposal, and its last 256 evaluation times and liveness changes. The export follows the
associator whose proposal became the first alert, and `replay --evaluations` runs at its times. On 47 new runs (`--first-seed 7200
--seed-count 12`), the worst difference fell from 0.23 and 2.83 km to 0.15 and 0.17 km.

**Failed first:** Times in milliseconds left 0.59 in magnitude in one of 40 runs, which decided one evaluation early. They are now microseconds.

**The order of the inputs** within one millisecond was still lost, because a picks file may be in any order. That explained the one
remaining difference that was traced (0.02 and 0.13 km). The export now has the column `input_index`, by which `replay` breaks ties.
Sorting the inputs in the live detector instead would have changed live decisions for the sake of a report.

**Microseconds did not suffice either.** A live detector runs exactly when its next search is due, so the rounded time could be 0.24 µs too early. The replay then searched 20 ms later, and all its further searches
had another phase: 0.59 in magnitude in one test. A search is now due 2 µs earlier.

**Cost:** Up to 6 kB in a snapshot.

**Test:** `test_replay_of_an_export_has_the_order_of_the_detector_input` and the unaided replays in `tests/catalog/test_event_export.py`. The other tests there no longer need their fixture that aligned the times.
