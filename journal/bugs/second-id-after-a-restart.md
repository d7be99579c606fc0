# A quake got a second ID after a restart, although the first was on disk

- **Found by:** the independent check and the history tester (models), on real processes.
- **Symptom:** all members restarted during a quake and reported their saved picks again. The new leader gave them a new ID, in 8 of 10 runs in virtual time (14 nodes, a restart 0.3 to 5 s after the alert, for 0.5 to 3 s).
- **Cause:** saved certificates are offered to the mesh only after 4 s, so that peers can first supply a live one. A restarted committee proposes after a fraction of a second.
- **Fix:** the planner gets the saved live versions at once, as it does an untrusted one: they start no warning, and only lend their ID, version number and area to the same P wave. None of the same 10 runs has a second ID.
- **Still open:** a leader whose disk lacks the certificate, because it was not yet written or the leader is a standby, and a quake of which only the S wave is picked after the restart.
- **Test:** `tests/mesh/test_restart_identity.py`, with an expected failure for a committee that has lost its disks.
