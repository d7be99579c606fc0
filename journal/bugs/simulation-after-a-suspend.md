# `simulate` warned no subscriber on a computer that had been suspended

**Found by:** the stress tester (a model).

**Symptom:** Every alert arrived expired (2 of 2), as it would on most laptops. Production programs were not affected.

**Cause:** The simulator gave the mesh `CLOCK_MONOTONIC`, while sirens and gateways compare its deadlines with `CLOCK_BOOTTIME`.

**Fix:** It uses the one clock of all deadlines.

**Test:** `test_subscribers_are_warned_on_a_computer_that_has_been_suspended` in `tests/cluster/test_simulate.py`.
