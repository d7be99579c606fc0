# A restored catalog judged events by the backup's quarantines and settings

- **Found by:** the operator's tester (a model).
- **Symptom:** After a restore, an event's export had a quarantined node and the former `evidence_margin`.
- **Cause:** The catalog never saw the roster version of the event, and later versions listed only moves.
- **Fix:** A roster also lists the changes of quarantines and settings of the last 30 days, as differences. Older readers
  ignore the field.
- **Cost:** One entry in the roster for each such change.
- **Test:** `test_export_has_the_settings_and_quarantines_of_a_version_that_the_catalog_never_saw` and
  `test_roster_lists_its_recent_changes_of_quarantines_and_settings`.
- **Limit:** Changes that a server with release 0.2 published are not listed.
- **After review:** A tester of the fix (a model) found that a catalog which starts empty judged earlier events by its first roster. It now undoes the
  changes that this roster lists. Test: `test_catalog_that_starts_empty_undoes_the_changes_after_an_event`.
  Unseen revocations, and the quarantine of a node that enrolled after the backup, now apply too:
  `test_export_omits_nodes_that_an_unseen_version_revoked_or_added_in_quarantine`.
  The first form of that also undid a roster that a fast clock had dated after a quake, which the next tester (a model) found. Only the oldest
  stored version is undone: `test_roster_from_a_fast_clock_applies_to_the_events_after_its_arrival`.
