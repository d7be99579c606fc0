# A member that was off when shadow mode began sounded an alarm

- **Found by:** the tester who retested sirens and outputs (a model).
- **Symptom:** A node and a gateway that missed the change started 10 s after a quake. The siren sounded and the webhook
  got a live alert, in 2 of 2 runs.
- **Cause:** The alert arrived before the new roster, by 0.23 s at the node.
- **Fix:** A live certificate or vote for a quake of shadow mode names its sender's roster version. A receiver with an earlier one ignores the
  message and fetches the roster. No live warning waits, and a false claim withholds only the liar's own copy.
- **Cost:** One byte in each such message. A sender of release 0.2 names no version, so the fix needs upgraded peers.
- **Test:** `tests/mesh/test_shadow_mode.py`. It replaces an expected failure that mocked the mesh.
  Its case with senders of release 0.2 is expected to fail.

**Later:** The committee signs the mode, which replaces the roster version in messages. The tests are in `tests/warning/test_signed_fields.py`. See [one warning state](../warning-state.md).
