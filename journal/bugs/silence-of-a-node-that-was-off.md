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

**Nodes that do not return** still hid a quake in the 300 s after their last contact. Once the catalog has received other nodes' reports
for 630 s without theirs, they count only until that contact, and those windows are reviewed again. The 630 s are a report interval, an outage
of the catalog that is too short to be recorded, and a retry. The check runs every 120 s, and repeats about four windows if any node has become overdue.

**Open:** A power cut is dated only once the node returns. Until then, two histories give the catalog the same uploads: a quake whose other
witnesses lost power, and noise whose silent witnesses lost Wi-Fi. No rule can be right in both. The review follows the mesh, for which an
unreachable node is no evidence, and cancels the event when the nodes report. The noise is the expected failure
`test_noise_is_not_listed_while_its_silent_witnesses_are_offline`.

**Rejected:** A gap from the last contact to the boot. When 12 silent nodes restarted 20 s after a burst at four others,
the review published the burst as an M3.7. Peers as witnesses were rejected on paper: a power cut takes a cell's aggregators too.

**Test:** The tests of silence in `tests/catalog/review/test_past_state.py`. Real nodes: `tests/catalog/test_node_activity.py`.
