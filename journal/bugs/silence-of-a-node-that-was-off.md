# The review counted a node that was off as a silent witness

**Found by:** the journal of the catalog's storage, as a known limit. A tester of the fix (a model) found its first
version's regression, and the case of a recent power cut.

**Symptom:** If most nodes were without power during a quake and returned later, the review refused the quake that the
others had picked. A sensor that broke or was repaired later changed the verdict too.

**Cause:** The catalog kept only each node's last contact and last report.

**Fix:** Reports carry the node's uptime. The catalog records a gap from the time at which a report was overdue until
the node's boot, and the gaps of a faulty sensor, and the replay follows them. That still counted a node for 300 s
after its last contact, and throughout an outage of the catalog. So a node now overwrites one sector every 10 s with the start and
the latest time of its last eight runs, and reports them. The catalog ends each run 5 s after its last record, takes the rest as gaps,
and queues the windows in which it had counted the node. If no reported run includes the last contact, because the file could not be
written or the clock was wrong, the earlier rule applies. So it does for nodes of 0.2.0.

**Cost:** 8,640 writes of 512 bytes a day, and up to 370 bytes in each upload. A restart can repeat the review of up to four windows.

**Limits:** A power cut is dated to within 5 s, and only once the node returns. Until then the catalog cannot tell it from lost Wi-Fi.

**Rejected:** A gap from the last contact to the boot. When 12 silent nodes restarted 20 s after a burst at four others,
the review published the burst as an M3.7. Peers as witnesses were rejected on paper: a power cut takes a cell's aggregators too.

**Test:** The tests of silence in `tests/catalog/review/test_past_state.py`. Real nodes: `tests/catalog/test_node_activity.py`.
