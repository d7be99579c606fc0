# A late or restored version made a quake's second ID sound again

- **Found by:** the generated sequences for receivers: seeds 81 and 94.
- **Symptom:** A gateway sent two alarms for two unlinked IDs of one quake.
- **Cause:** The source matches an ID only with versions that it has delivered. An ID that first arrived late kept a warning of its own,
  and after a restart nothing was matched with the history.
- **Fix:** At an ID's first delivered version, the history takes the source's match, or applies the same rule to its past versions.
- **Cost:** The `warning_id` of an ID that has only been sent as expired can change once.
- **Test:** `test_second_id_joins_its_warning_although_the_source_has_not_seen_every_version`.
