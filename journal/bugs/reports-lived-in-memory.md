# Peak reports and siren receipts were overwritten, evicted or lost in a restore

- **Found by:** the history tester and the storage tester (models), on real processes.
- **Symptoms:**
  1. After a power cut of 3 s, the restarted associators replaced a complete map with one of door slams.
  2. Eight aftershocks during an outage of the catalog evicted the main shock's reports and receipts. It had no silent site, and no siren that had sounded.
  3. A restore from an earlier backup lost the silent sites.
  4. A siren that had sounded eight times could never report a miss.
- **Cause:** Both kinds of report lived in tables of eight entries, and the catalog kept only each sender's latest peak report. A miss has no time, so it was the first to be evicted.
  Eight new warnings also moved the time from which the delivery report counted a siren.
- **Fix:** Each round's changed rows, and each receipt, are entries of the pick log, whose cursor already survives outages and restores. The catalog joins overlapping rows, which gives the same result in any order.
  The direct request stays, because the log waits for the node's upload slot. The table of receipts evicts by the time in the event ID, and the delivery report uses the node's first boot.
- **Rejected:** A boot ID in the report's key, with which one member could add rows without limit. Logging only the final report, which a power cut within 90 s would lose.
- **Cost:** An associator syncs its log every 2 s while its district shakes, and sends each row twice. After a rollback, release 0.3.0 does not know the new entries: it rebuilds the log from the others, and uploads those again.
- **Tests:** `test_report_of_a_restarted_associator_adds_to_its_earlier_one`, `test_logged_reports_and_receipts_outlast_a_restart_and_refill_a_catalog_that_lost_them`,
  `test_siren_that_reports_eight_later_warnings_at_once_still_counts_for_an_earlier_quake` and `test_siren_receipts.py`.
