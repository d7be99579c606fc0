# A recording whose event the catalog lacked was uploaded again for ever

- **Found by:** the storage tester (a model).
- **Symptom:** After the catalog had started empty, each node sent about 200 MB a day.
- **Cause:** The node sent the whole recording to learn that the event was unknown, with no backoff.
- **Fix:** After one refusal it first asks whether the catalog has the event. The interval grows to half of the time since that refusal, up to six hours.
- **Rejected:** A backoff alone. Just after a restore, the event usually arrives within minutes, and a long first delay would hold the recording back.
- **Cost:** One more endpoint, and one whole attempt after each boot.
- **Rerun:** The original case passes for another reason: the nodes now keep the certificates until a backup has them, so the event returns. Only the test shows the query.
- **Test:** `test_recording_of_an_unknown_event_is_sent_again_only_once_the_catalog_has_that`.
