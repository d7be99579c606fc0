# An associator never recovered from an exception in its detector

- **Found by:** a tester (a model), by reading. No input is known that raises one.
- **Symptom:** with an injected exception, all three associators kept their broken detectors, and the next quake got no alert.
- **Cause:** replicas get the same input and keep answering heartbeats, so no failover applies.
- **Fix:** the associator discards the detector, and builds another from the current picks at once. If that fails too, the next one gets only later
  input. The exception still propagates, so that it is logged and fails a simulation.
- **Cost:** after two failures, earlier picks return only with their next amplitude update.
- **Test:** `test_associator_detects_the_quake_after_an_exception_in_its_detector` in `tests/mesh/test_associator.py`.
