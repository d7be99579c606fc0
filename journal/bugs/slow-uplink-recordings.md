# A recording could not cross a very slow uplink

- **Found by:** a developer (a model), while repairing [the same fault for picks](slow-uplink-blocks-backlog.md).
- **Symptom:** By calculation, a recording of 108 kB never arrives below 58 kbit/s. It stays on the node, and blocks no pick.
- **Cause:** It is one request, and a request must arrive within 15 s.
- **Fix:** If the request fails, the node sends parts of 8 kB, which need 4.5 kbit/s by calculation. The catalog joins them in
  memory, and confirms only the stored whole.
- **Rejected:** Sending a shortened recording, because the node would then count it as delivered.
- **Cost:** A slow node spends 15 s on the failed request first. The catalog holds up to 128 MiB of parts, or over 1,100
  recordings, and then drops the oldest. With several catalog processes, the node repeats the parts until one process has them all.
- **Test:** `test_recording_is_uploaded_at_32_kbit_per_s`.
