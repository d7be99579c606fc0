# A loss of 5% of a Shake's datagrams hid quakes

- **Found by:** the sensors tester (a model).
- **Symptom:** 18 of 36 P waves were picked, and 3 of 6 M6 quakes sounded no siren.
- **Cause:** A gap was measured from the previous sample, so one lost datagram of 0.25 s exceeded the limit of 0.25 s
  and suspended picking for 1.25 s.
- **Fix:** The gap is the missing time. After a longer one, up to 1.25 s, quiet ground re-arms the picker in 0.1 s. A
  bridged gap resets the whitening filter, and swapped datagrams are sorted. With 14% of the packets missing, 59 of 60
  generated nodes picked the first quake, against 30.
- **Rejected:** Filling in a missing axis, which would put invented samples in the recordings.
- **Cost:** An onset inside a bridged gap is dated up to 0.25 s late.
- **Open:** For 2.5 s after a gap, an aftershock weaker than the coda is missed. A test of this is expected to fail.
- **Test:** `tests/seismology/test_picker_gaps.py`.
