# The review counted a node that was off as a silent witness

**Found by:** the journal of the catalog's storage, as a known limit. A tester of the fix (a model) found its first
version's regression, and the part that is open.

**Symptom:** If most nodes were without power during a quake and returned later, the review refused the quake that the
others had picked. A sensor that broke or was repaired later changed the verdict too.

**Cause:** The catalog kept only each node's last contact and last report.

**Fix:** Reports carry the node's uptime. The catalog records a gap from the time at which a report was overdue until
the node's boot, and the gaps of a faulty sensor, and the replay follows them. **Still open:** a node counts for 300 s
after its last contact, and throughout an outage of the catalog. Only a durable heartbeat on the node could date a power
cut, and that was not built: one write every 10 s is 8,640 a day on a storage card. Nodes of 0.2.0 report no uptime, and
count as before.

**Rejected:** A gap from the last contact to the boot. When 12 silent nodes restarted 20 s after a burst at four others,
the review published the burst as an M3.7.

**Test:** The tests of silence in `tests/catalog/review/test_past_state.py`. The open case is marked as expected to
fail.
