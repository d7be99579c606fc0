# A failed restore overwrote its own input

**Found by:** the tester of the operator's tools (a model)

**Symptom:** `network restore --roster roster.bin` failed on a full disk. Its repetition exited 0 and undid a
revocation.

**Cause:** The backup's old roster was written over the input, and the new one written back later.

**Fix:** `restore` and `create` build the network in a staging directory, and move `network.toml` last. While that file
is staged, a repetition replaces the other files. A roster is only ever replaced with the newest one. `create` had the
same defect: an interrupted run could not be repeated.

**Cost:** None known.

**Test:** `tests/administration/test_interruptions.py`, which interrupts the command at every fsync and rename, as a
kill and as a full disk
