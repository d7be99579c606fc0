# Healing merged two quakes through a rough solution (partly open)

- **Found by:** the history tester (a model), on real processes.
- **Symptom:** four cut-off nodes located a quake to 24 km. After healing, a well-located quake 15 s later was merged with it, and so with its cancelled duplicate.
- **Cause:** the time in which an S wave can follow grows with the uncertainty, and an event joined a group if it matched any member.
- **Fix:** a later phase must match every trusted member. A P wave that is located to 4 km, and comes over 5 s after the S wave of the earlier estimate, is no such phase.
  The catalog's review and the receivers' delivery filter apply that second rule too. A reviewing tester (a model) had found that receivers
  still gave both quakes one warning, so that cancelling the first stopped the sirens of the second.
- **Result:** the recorded alerts now form the right group. On unseen seeds, the second rule separated none of 210 duplicates from a side that had missed the P wave,
  and 6 of 86 second quakes that the old rule would merge.
- **Cost:** an S wave that is fitted as a well-located P wave, that late, stays a second ID.
- **Open:** if the later solution is rough too, or comes sooner, nothing tells it from the S wave. A receiver decides by the first version that it gets, which can be rough.
  A gateway's comparison with past versions does not apply the rule.
- **Test:** `tests/mesh/test_event_merging.py`, with one expected failure, `tests/warning/test_tables.py` and `tests/catalog/review/test_duplicates.py`.

A gateway applies the same rule to the quakes in its restored history: `test_well_located_quake_sounds_after_a_restored_rough_one`.

The limit of 4 km has since become [the later solution's own distance](../separation-score.md#merges-of-rough-solutions). The expected failure is now one located to 25 km.
