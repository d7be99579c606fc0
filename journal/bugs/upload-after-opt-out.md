# Recordings were uploaded after the host had opted out

- **Found by:** the guards tester (a model).
- **Symptom:** The catalog served a home's samples 100 s after a restart with `records_waveforms = false`.
- **Cause:** Only the capture read the setting.
- **Fix:** The uploads do not start either. Saved recordings stay on the node.
- **Cost:** None.
- **Test:** `test_saved_recordings_are_uploaded_only_with_the_hosts_consent`.
