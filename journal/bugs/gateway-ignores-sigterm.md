# A gateway ignored SIGTERM when its MQTT broker had just died

- **Found by:** a rerun of a script by the clients tester (a model), once in one run.
- **Symptom:** The broker was killed and the gateway stopped at the same moment. It closed its port, but went on reconnecting to the broker and never exited.
- **Cause:** The cancellation met the connection's error in a task group, which raised only the error. The output's loop took that for a reason to retry.
- **Fix:** Each connection of an output is a task of its own, which is cancelled until it ends. The output then stops, whatever that task raised.
- **Cost:** None known.
- **Test:** `test_output_stops_although_its_connection_loses_the_cancellation`.
