# Push omitted the cancellation for areas that it had alarmed

- **Found by:** the clients tester (a model), on real processes (10 of 21 devices).
- **Symptom:** The operator's cancellation was signed from an early version, with a smaller area. Devices
  outside that area kept their alarm.
- **Cause:** The sender skipped areas outside the present versions before it consulted their records. The area
  topics of ntfy did so for explanations.
- **Fix:** An area with a recorded alarm is always planned.
- **Cost:** One table lookup for each area and version.
- **Test:** `test_alarmed_device_gets_a_cancellation_whose_area_omits_it`.
