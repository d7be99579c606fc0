# A node that could never pick reported a working sensor

- **Found by:** the sensors tester (a model).
- **Symptom:** A FIFO printed line by line, times in whole seconds, or one axis of NaN gave no pick, and `node status`
  exited 0.
- **Cause:** Each looked like a series of gaps, and no check asked the picker.
- **Fix:** The first two are now dated correctly and picked. The new `gaps` check fails when the picker is unarmed for
  over a quarter of the samples, whatever the cause, in the node and in `sensor check`.
- **Cost:** None.
- **Test:** `tests/node/test_sensing.py` and `tests/node/sensors/test_irregular_streams.py`.
