# The review counted a node that was off as a silent witness

**Found by:** the journal of the catalog's storage, as a known limit.

**Symptom:** If most nodes were without power during a quake and returned later, the review refused the quake that the
others had picked. A sensor that broke or was repaired later changed the verdict too.

**Cause:** The catalog kept only each node's last contact and last report.

**Fix:** Reports carry the node's uptime. The catalog records the gaps between a node's last contact and its boot, and
those of a faulty sensor, and the replay follows them. A node that only lacked Wi-Fi still counts. Nodes of 0.2.0 and
earlier report no uptime, and count as before.

**Rejected:** Taking every gap between contacts for an outage: after an outage of the catalog itself, no silence would
count against a bus.

**Test:** The test of silence in `tests/catalog/review/test_past_state.py`.
