# A slow uplink never delivered a large backlog

- **Found by:** the storage tester (a model).
- **Symptom:** At 64 kbit/s, 3 of 7 nodes had delivered nothing after 180 s.
- **Cause:** A request must arrive within 15 s, and the same batch was retried at the same size.
- **Fix:** A failure halves the size in bytes, down to 2 kB, and a fast upload doubles it. A snapshot cannot be divided,
  so if it fails alone, the entries behind it are sent ahead without moving the cursor.
- **Tried and failed:** Idling after the entries were sent ahead. A reviewer (a model) showed that a short outage then
  delayed a snapshot by four minutes, so it is now retried with the usual backoff.
- **Cost:** Entries that were sent ahead are sent twice.
- **Test:** `tests/node/test_forwarder.py`.
