# A committee member behind a relay counted as flapping

- **Found by:** the virtual campaign, seed 1061000235. It was a regression from the [fix for flapping members](flapping-committee-members.md).
- **Symptom:** The links within the committee failed, and two leaders crashed. The alert left after 1.61 s, although three members could have signed it.
- **Cause:** A member that was overdue and then answered through a relay had "just recovered". The third leader therefore gave up a prepared regular
  ballot for an emergency one, whose standbys had no proposal yet.
- **Fix:** Only the return of the direct link is a recovery. In 60 such runs of 30 nodes, those with an emergency ballot fell from 10 to 0, the median
  from 0.64 to 0.40 s and the maximum from 1.34 to 0.91 s.
- **Tried:** Letting a leader keep a ballot that was prepared in the last half timeout. It passed the seed, and changed nothing in 250 runs of its class.
- **Cost:** A member whose direct link has failed, and whose relayed path flaps, does not count as flapping.
- **Test:** `test_members_that_use_relays_do_not_count_as_flapping`.
