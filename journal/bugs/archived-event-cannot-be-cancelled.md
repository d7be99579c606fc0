# An event could not be cancelled after 24 later ones

- **Found by:** a review of the documentation (by a model).
- **Symptom:** The committee ignored the order, within the documented 24 hours.
- **Cause:** The planner saw only the table of recent events.
- **Fix:** It also gets the archived events that a pending order names, and those that they link.
- **Cost:** None measured.
- **Test:** `test_event_that_later_ones_have_moved_to_the_archive_is_cancelled_by_its_merged_id`.
