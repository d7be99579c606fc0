# Picks from a quarantine became an event after the release

**Found by:** the tester of the operator's tools (a model).

**Symptom:** Sites made noise, were quarantined, and picked a quake less than a minute later. After their release, the review listed a backlog event from those picks.

**Cause:** A review uses one roster, that of the median time of its picks, which the noise placed before the quarantine.

**Fix:** If the roster changes among a review's picks, a node that picked while it was quarantined is left out, unless its picks already belong to an event.

**Cost:** That node's other picks in the same review are left out too.

**Test:** `test_picks_from_a_quarantine_make_no_event_after_earlier_noise_and_a_release`
