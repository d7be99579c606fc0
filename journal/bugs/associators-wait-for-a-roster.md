# Associators waited for a roster among all other nodes

- **Found by:** the recorded seed 44165.
- **Symptom:** A roster revoked two signers of a live alert. Two nodes that had it early refused the certificate, and were warned 2.3 s after the first alert.
- **Cause:** The [candidates](committee-waits-for-a-roster.md) issued the alert again after 1 s. The associators still lacked the roster, since their sources had spent their fragment budgets.
  For them the revoked members still formed a majority that answered, so they relayed the emergency certificate up to 1 s late.
- **Fix:** While a roster revokes a member of the current committee, the 16 best associator candidates of each district share the budget and the queue of the committee's candidates. Those
  nodes were then warned after 1.0 s, in one run.
- **Cost:** After such a revocation, the committee's candidates compete with these for a source's burst. Its size and rate are unchanged.
- **Test:** `test_associators_get_a_roster_first_if_it_revokes_a_committee_member`, and that seed.
