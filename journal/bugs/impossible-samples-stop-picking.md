# A marker for a failed read stopped all picking

- **Found by:** the sensors tester (a model).
- **Symptom:** With -9999 in 1 of 50 samples, gravity read 261 m/s² and no pick was made.
- **Cause:** The monitor averaged the samples that the picker skips.
- **Fix:** It skips them too, and takes the median for gravity.
- **Cost:** None.
- **Test:** `test_impossible_samples_are_skipped`.
