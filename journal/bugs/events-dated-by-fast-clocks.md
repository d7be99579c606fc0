# After all clocks stepped back, an event could not be cancelled, and can hide a quake (fixed in part)

- **Found by:** the history tester (a model).
- **Symptom:** All clocks are fast during a quake, and are then corrected. After a step of an hour, `network cancel` failed for its event. After a step
  of 45 s, a second quake that fell within seconds of the first one's wall time warned nobody.
- **Cause:** Members dropped the cancellation, because its evidence lay over 60 s in the future. Events are matched by their onsets on the wall clock.
- **Fix:** A cancellation's evidence may lie in the future. It warns nobody, and its issue time is still checked.
- **Still open:** The second quake. The committee could give it a new ID, but two IDs with one onset and place are exactly what the two sides of a
  partition issue. Every subscriber, the catalog, and any member that restarted since the step would take them for one warning, and link them. A fix needs
  a count of clock steps in the signed alert, which earlier releases could not verify. It was not built. It takes a common step back, and a second quake
  at the same place within a few seconds of that step's length after the first.
- **Cost:** None.
- **Test:** The last two tests of `tests/mesh/test_clocks.py`. The case with a step of 60 s is expected to fail.
