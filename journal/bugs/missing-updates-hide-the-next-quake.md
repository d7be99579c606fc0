# After a partition, missing amplitude updates hid the next quake

- **Found by:** the virtual operations campaign (`partition`, seeds 206 and 311).
- **Symptom:** a quake 9 s after another alerted 2.8 to 3.3 s late, when the partition healed.
- **Cause:** shaking counted as sustained until updates showed its decay. A new associator has only signed picks at first, and never gets the updates of
  the other side. So the first quake seemed to be a long rupture, which absorbed the second.
- **Fix:** shaking is sustained only while its updates keep arriving. Picks whose updates are overdue do not count against a decay. For its first
  second, the track of a backlog defers to the certified estimate. Without that last rule seed 206 failed, and without the first, 311.
- **Cost:** if all updates of a long rupture are lost, a later part of it can get a second ID. Without losses, the second IDs of 1,760 single quakes did not change.
- **Test:** the tests of lost and missing updates in `tests/seismology/test_backlog.py`.
