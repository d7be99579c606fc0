# An outdated shadow-mode roster hid a real warning for good

- **Found by:** the connectors tester (a model).
- **Symptom:** A gateway that was down when the network went live never passed on a later quake or its cancellation.
- **Cause:** It withheld the event before it had the new roster, and remembered that.
- **Fix:** A roster that shows the end of shadow mode before the quake overrules the record.
- **Test:** `tests/gateway/test_shadow_times.py`.

**Later:** The committee signs the mode. The tests are in `tests/warning/test_signed_fields.py`. See [one warning state](../warning-state.md).
