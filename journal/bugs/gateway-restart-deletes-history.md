# A restarted gateway deleted part of its history

- **Found by:** the clients and history testers (models).
- **Symptom:** A restart during a warning, or with a slow clock, removed versions from the stream and from CAP's
  references.
- **Cause:** Versions that looked live were not restored, and the next save overwrote the file. So were versions that
  the mesh had overtaken.
- **Fix:** Every version is restored, in order. Streams hold back an unexpired one until it expires or the source proves
  it live. A lagging peer's older version cannot revive a restored cancellation.
- **Cost:** None measured.
- **Test:** `test_unexpired_versions_are_restored`, `test_restored_warning_still_sounds_and_keeps_its_cap_messages`.
