# After a restore, an event had a node's old position

**Found by:** a tester of the fix for [past rosters](past-judged-by-todays-roster.md) (a model).

**Symptom:** A node moved after a backup, a quake followed, and another roster was published. The restored catalog reviewed, showed and
exported that quake with the position from before the move.

**Cause:** It never saw the version with the move, and used the last one before the quake that it had.

**Fix:** Where stored versions have a gap, the moves that the next version lists are applied up to the time of the event.

**Limits:** A roster lists the moves of 30 days. [Settings and quarantines](restore-forgets-past-settings.md) were added later. The missed versions exist nowhere else.

**Test:** `test_export_has_a_position_from_a_version_that_the_catalog_never_saw`.
