# A gateway with a full history stopped accepting connections

- **Found by:** the clients tester (a model), on real processes.
- **Symptom:** A chained gateway with 128 events got an older one from an upstream. It then accepted no
  stream, page or `/health` request until the next alert, also after a restart. An explanation of an evicted
  event did the same to an enrolled gateway.
- **Cause:** The fan-out planned the event's writes, which closed the gate for new connections, and then
  evicted the event with its queue. No write remained to open the gate.
- **Fix:** Eviction comes first, so the gate is always derived from the queues that remain. In the same loop,
  the pacer's window overflowed a float after a pause of 51 s during a stall, which ended the worker; its
  exponent is now bounded.
- **Cost:** None.
- **Test:** `test_version_older_than_a_full_history_blocks_no_connection` and
  `test_pacer_survives_a_pause_of_its_process_during_a_stall`.
