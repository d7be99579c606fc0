# A slow state file lost a cancellation

- **Found by:** the clients tester (a model), with an access of 1.5 s.
- **Symptom:** A restarted `subscribe` never printed the cancellation of its earlier warning.
- **Cause:** After 0.5 s the client read the replay without its records, and planned nothing again when they
  arrived. The gateway's outputs did the same for a cancellation that only their record made due.
- **Fix:** Once the records arrive, the client plans its known warnings again and reopens its streams with the
  whole history. Outputs plan the cancelled warnings that have a recorded alarm.
- **Cost:** One reconnection after a slow read.
- **Test:** `test_client_with_a_slow_state_file_gets_its_cancellation` and
  `test_output_with_slow_records_cancels_an_alarm_that_the_cancellations_area_omits`.
