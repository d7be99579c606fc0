# MQTT's status stayed online with no gateway

- **Found by:** the clients tester (a model).
- **Symptom:** A broker that was killed and restarted kept the retained `online`.
- **Cause:** Only the will reset it, and a killed broker sends none.
- **Fix:** `online` expires after 60 s and is repeated every 20 s. Discovery sets `expire_after`.
- **Cost:** Three messages a minute. With no gateway left to write `offline`, the status is absent.
- **Test:** `test_online_status_is_refreshed_and_does_not_outlive_a_crash_of_the_broker`.
