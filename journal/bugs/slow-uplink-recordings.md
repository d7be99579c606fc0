# A recording cannot cross a very slow uplink (open)

- **Found by:** a developer (a model), while repairing [the same fault for picks](slow-uplink-blocks-backlog.md).
- **Symptom:** By calculation, a recording of 108 kB never arrives below 58 kbit/s. It stays on the node, and blocks no pick.
- **Cause:** It is one request, and a request must arrive within 15 s.
- **Fix:** None yet. It needs an upload in parts, which the catalog must join. Sending a shortened recording was rejected,
  because the node would then count it as delivered.
- **Test:** `test_recording_is_uploaded_at_32_kbit_per_s`, expected to fail.
