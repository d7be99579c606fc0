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

**After review:** The tester of this fix (a model) found that the reset replaced a working committee with the
best-ranked nodes although three of them were dead, even for a gateway's index, so drills failed for good. Every reset
now asks the 30 best candidates, for up to 2 s, and prefers those that answer. Nodes of release 0.2 and those behind a
router do not answer, and follow by rank. A gateway's index causes no reset. Test:
`test_reset_prefers_the_members_that_answer`.
