# A committee whose indexes were reused never decided again

**Found by:** the operator's tester (a model).

**Symptom:** Three members that enrolled after a backup joined the committee. After a restore, a new node got the first
one's index, and the three were recovered with shifted indexes. Drills and the silent test then failed for good, alerts
were emergency alerts, and 2 of 6 sirens missed a quake in one of two runs.

**Cause:** The members kept epochs whose votes now named other keys. Members that restarted dropped them, and the others
did not.

**Fix:** If any index of a recovered roster has another key now, the next roster appoints a new committee.

**Not chosen:** A reset at every restore. It appoints the best-ranked members whether or not they run, so it can replace
a working committee with one that has no majority.

**Cost:** One reset, during which a quake can get two IDs. Until that publication, up to `publication_interval_s` later,
the symptom remains. Before `finish-upgrade` the reset waits for it.

**Test:** `test_committee_is_reset_once_after_a_member_changes_its_index`
