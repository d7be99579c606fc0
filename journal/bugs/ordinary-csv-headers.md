# Ordinary CSV headers were refused

**Found by:** the testers of sensors and of the operator's tools (models)

**Symptom:** Extra columns `Phone` and `Phone #`, or a name with a line break, made a file unreadable.

**Cause:** Unused columns had to be unique, and the header was parsed as one physical line.

**Fix:** A repeated column is refused only when it is read, and the header is parsed as one CSV record.

**Cost:** None known.

**Test:** `test_stations_as_people_save_them`, `test_repeated_optional_column_is_refused`

**After review:** The tester of this fix (a model) found that an unclosed quote in the header now swallowed up to 99
rows. A name that contains a whole row is refused. Strict parsing alone would miss a quote that a later row happens to
close. Test: `test_unclosed_quote_in_the_header_drops_no_row`.
