# Events of shadow mode were published as ordinary earthquakes

**Found by:** the tester who followed the manual as an organizer (a model).

**Symptom:** The GeoJSON feeds and FDSN listed them without a mark, although shadow mode is where false alerts are expected.

**Cause:** Only `/v1/events` and the console read the flag.

**Fix:** Neither format has a field that its readers would show, so the feeds omit such events, and FDSN lists them only with an operator's token.

**Test:** `tests/catalog/api/test_shadow_events.py`.
