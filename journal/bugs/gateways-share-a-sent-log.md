# Two chained gateways share one sent log

- **Found by:** a tester of the gateway's fixes (a model), as a lead from reading the code.
- **Symptom:** With `history_file` set to `history.a` and `history.b`, both gateways wrote `history.sent`. After a restart, one had the other's
  record of sent messages, and so could repeat its own. Shown in process only.
- **Cause:** The sent log's name replaced the history file's suffix.
- **Fix:** `.sent` is appended to the whole name. No release has written the former name. No cost.
- **Test:** `test_history_files_with_one_stem_have_separate_records` in `tests/gateway/test_outputs.py`.
- **Not changed:** A `history_file` that is set explicitly does not record its network. Its format must stay readable by release 0.2, and old
  certificates cannot always be verified again. The default name includes the network key, and the manual says to give each network its own file.
