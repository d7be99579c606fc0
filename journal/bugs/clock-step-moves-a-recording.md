# A step of the host's clock destroyed or misdated a recording

**Found by:** the history tester (a model).

**Symptom:** NTP stepped a node's clock 20 s after a quake. After a step of an hour, the catalog served 16 of 90 s. After one of 5 s, the whole quake was dated 5 s late.

**Cause:** Each save added the correction of that moment to all buffered samples, also to those from before the step. Until the mesh's next input, that
correction was itself the one from before the step.

**Fix:** The buffer takes the correction with each block, and keeps one for each interval between steps. The node computes its clock's error from the present reading.

**Rejected:** A fixed correction for each block. Blocks from before the first measurement of the clock would keep a wrong one.

**Cost:** One more reading of the clocks for each block.

**Test:** `test_step_of_the_hosts_clock_does_not_move_earlier_samples`
