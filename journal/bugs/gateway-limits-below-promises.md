# Two gateway limits were below the documented ones

- **Found by:** the page and guards testers (models).
- **Symptom:** A new page listed 64 warnings instead of 100. Two explanations of 500 four-byte characters got status
  413.
- **Cause:** Streams replayed 64 events, and every body was limited to 4 KiB.
- **Fix:** Streams replay 128 events, whose newest versions the history evicts last. An explanation may have 32 KiB.
- **Cost:** A longer replay with `since`.
- **Test:** `test_history_and_a_new_stream_have_100_events_of_many_versions`,
  `test_texts_of_the_greatest_length_are_accepted_in_any_script`.
