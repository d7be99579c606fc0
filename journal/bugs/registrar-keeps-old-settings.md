# The registrar ignored edits of network.toml

**Found by:** the tester of the operator's tools (a model), following the docs

**Symptom:** `gateway_urls` is set after the registrar has started, so its revocations never asked the gateways for the
committee's history.

**Cause:** The file was read once.

**Fix:** It is read before each check for a publication. The listening address and the interval still need a restart.

**Cost:** An invalid file stops publications, with an error in the log, until it is corrected.

**Test:** `test_running_registrar_follows_its_settings_file`
