# A restore gave a published backlog event a second ID

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** The review found the quake again under another ID, and the first got 404.
- **Cause:** The ID was random, and only the database held it.
- **Fix:** The ID is the onset in tenths of a second, so the same picks give the same ID. An unknown backlog ID names the event whose onset is within 5 s of it.
- **Cost:** If the second review has other picks, a feed can show another ID, though the first still resolves. IDs from before this change do not.
- **Test:** `test_backlog_ids.py`.
