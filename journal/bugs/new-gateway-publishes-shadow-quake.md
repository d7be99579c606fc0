# A new gateway published a shadow-mode quake

- **Found by:** the clients and operator testers (models).
- **Symptom:** A gateway that started after going live listed the quake, and sent its cancellation to residents. A
  restarted node could sound it.
- **Cause:** Receivers knew only the current mode and their own memory.
- **Fix:** They compare the origin time with the roster's times of shadow mode. If the roster was published in the
  future, the current mode applies, so that a fast clock hides no real quake.
- **Cost:** Shadow periods that ended under release 0.2 have no times.
- **Test:** `tests/gateway/test_shadow_times.py`.

**Later:** The committee signs the mode. The tests are in `tests/warning/test_signed_fields.py`. See [one warning state](../warning-state.md).
