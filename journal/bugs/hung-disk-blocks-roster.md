# A member whose disk hung kept its old roster

- **Found by:** the guards tester (a model).
- **Symptom:** After the switch from shadow to live mode, a node and a gateway warned nobody.
- **Cause:** The roster was applied only after an fsync without a deadline. By reading, a roster kept in memory was also
  never saved, and a damaged one on an unwritable disk stopped the boot.
- **Fix:** After 1 s, or at once if an earlier write is still blocked, the roster is verified and applied in memory. It
  is saved when the disk recovers, by one write at a time. A boot can use a downloaded roster that it cannot save.
- **Cost:** The first roster of a hang is 1 s late.
- **Test:** `tests/node/test_roster_sync.py`.
