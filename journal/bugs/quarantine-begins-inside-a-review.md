# Picks from a quarantine became an event after the release

**Found by:** the tester of the operator's tools (a model).

**Symptom:** Sites made noise, were quarantined, and picked a quake less than a minute later. After their release, the review listed a backlog event from those picks.

**Cause:** A review uses one roster, that of the median time of its picks, which the noise placed before the quarantine.

**Fix:** If the roster changes among a review's picks, those made in a quarantine are left out, unless they already belong to an event.

**Tried:** Leaving out the whole node. A tester of that fix (a model) showed that a quake soon after a release then lost its picks:
`test_noise_in_a_quarantine_does_not_hide_a_quake_after_the_release`.

The next tester found that much noise in the quarantine still chose the quarantine's roster for the review. Such picks no longer count toward the median.

**Cost:** A node that also picked outside the quarantine counts as silent during it.

**Test:** `test_picks_from_a_quarantine_make_no_event_after_earlier_noise_and_a_release`
