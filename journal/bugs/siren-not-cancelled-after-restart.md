# A restarted node never cancelled its siren

- **Found by:** four testers (models), independently.
- **Symptom:** A node that sounded and then restarted ignored the cancellation, so a latched siren stayed on.
- **Cause:** The mesh delivers a cancellation only for a warning of the same boot. The siren had its history, but never
  saw the version. A history that took over 0.5 s to read was discarded, and it held only 8 entries.
- **Fix:** The mesh reports the trusted versions that it does not deliver, and the siren matches them with its history.
  A slow read completes in the background, and the history holds 64 entries. The alarm state follows merges, so the
  survivor's cancellation also ends an alarm under a merged ID.
- **Tried or rejected:** Cancelling without a record, as gateways do, would make every new node run its command for a
  day of old cancellations.
- **Cost:** A larger history file. Still open: a node that loses the file, or dies before writing it, does not cancel.
- **Test:** `tests/node/test_siren.py` (the open case is an expected failure), `tests/mesh/test_delivery_deadlines.py`,
  `tests/gateway/test_alarm_sequences.py`.
