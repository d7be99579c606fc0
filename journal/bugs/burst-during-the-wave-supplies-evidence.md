# A burst that begins during the wave can supply most of the evidence (partly open)

- **Found by:** the virtual campaign (seed 3953, under one message timing).
- **Symptom:** a true and timely alert cited two true picks and four of a bus.
- **Cause:** the selection preferred the latest picks, and the bus began 0.2 s after the first P wave.
- **Fix:** a pick ranks 0.5 s earlier for each factor of *e* in its frequency. Of 24,783 detections with a burst, those that had three true picks but cited
  fewer fell from 38 to 21.
- **Cost:** none measured.
- **Tried:** a logistic fit to pairs of a true and a false pick in 3,352 detections. By time alone, 13.0% of the pairs were in the wrong order, and with the
  frequency 7.2%. The quality had a weight of 0.03, against 4.5 for the log frequency, and changed nothing. Preferring it had earlier raised the
  failures from 24 to 32 of 3,216. Early picks, strong picks, and those that one neighborhood covers least were no better.
- **Open:** picks without frequencies, or a bus with that of the quake. Nothing else in a pick tells a burst 0.2 s after the wave from one 0.2 s before it.
- **Test:** `tests/seismology/test_evidence.py`. The case without frequencies is an expected failure.
