# A killed gateway repeated a cancellation on MQTT

- **Found by:** a run of the connectors tester's (a model) load script: 1 of 28 cancellations.
- **Symptom:** `quakemesh/alarm` got one cancellation twice, 4 s apart, around a restart of the primary.
- **Cause:** The primary was killed after publishing it, and before retaining the record from which its next process learns that.
- **Fix:** A gateway that sees another's message retains the record too.
- **Cost:** One more small retained message per alarm and gateway. A gateway that is alone still repeats the message, as it must after any lost acknowledgement.
- **Test:** `test_gateway_retains_the_record_of_an_alarm_whose_sender_died`.
