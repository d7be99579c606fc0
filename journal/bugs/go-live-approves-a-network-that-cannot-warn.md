# The go-live report and `quarantine` overlooked a missing quorum

**Found by:** the tester who followed the manual as an organizer, and the operator's tester (both models).

**Symptoms:** With two sensors, the report said "The network meets the requirements" and exited 0, above a table in which no simulated quake alerted. `quarantine` took a town's quorum away without its question, because
two nodes 40 km away still counted (3 of 3).

**Cause:** The report checked only relays and late samples. `quarantine` counted nodes and sites, whatever their distance.

**Fix:** Both use the coverage model. The report also requires that most of its M6 trials alert, and that a gateway passes its silent test or a siren works. It does not require every trial, because its map is a square, whose
corners can be far from all nodes. `quarantine` asks if any node's area loses its quorum, also while another town keeps one. The recovery of a lost roster's quarantines uses the same rule.

**Changed tests:** The report's tests had used networks without any receiver, and now give their nodes a siren. The two that show missed trials now also expect exit code 1.

**Tests:** `test_report_fails_a_network_that_cannot_warn` in `tests/catalog/test_go_live_requirements.py`, and `test_quarantine_that_leaves_one_town_without_a_quorum_needs_confirmation` in `tests/administration/test_detection.py`.
