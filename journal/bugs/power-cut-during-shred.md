# A power cut during the erasure of the join file left a card that said "Not enrolled"

**Found by:** the operator's tester (a model).

**Symptom:** The node was enrolled and ran, but every later run of the first-boot script failed on the half-overwritten file, overwrote the log, and never searched for a chip (3 of 3).

**Cause:** `shred` overwrote the file under a name from which the script enrolls.

**Fix:** The script renames the files first, and shreds any renamed ones at each start.

**Test:** `test_power_cut_during_the_erasure_of_the_file_leaves_an_enrolled_card` in `tests/administration/join/test_first_boot.py`.

The tester's script watched the original name. Its copy kills the script once any such file is half overwritten, also requires that none remains, and passes.
