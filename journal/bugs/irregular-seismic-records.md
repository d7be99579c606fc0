# Legal SeedLink streams gave no picks, and bad records were used

- **Found by:** the sensors tester (a model).
- **Symptom:** Backfilled records, the channels Z, 2 and 3, and skewed axes gave no picks. A text record crashed the
  node. A record with a failed Steim check was used, and flooded the log.
- **Cause:** Each backfilled record was a clock step; Z and 3 were both vertical; three roundings never agreed; the data
  type was not checked; ObsPy only warns.
- **Fix:** Older records are skipped while live ones arrive. The axes follow from the channels present, and are aligned
  to the vertical. Text, a failed check and an impossible time or rate are refused with a rate-limited warning.
- **Tried and failed:** Taking any latest record as live. A reviewer (a model) showed that one from the future then hid the
  next 10 s, so a live record must continue another.
- **Cost:** A real backward step of a SeedLink station's clock costs 10 s of samples at 100 Hz.
- **Test:** `tests/node/sensors/test_irregular_streams.py`.
