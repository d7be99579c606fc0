# A quake shortly after a cancelled event warned nobody

- **Found by:** the mesh tester (a model).
- **Symptom:** the operator cancelled a weak event, and an M6 that began 6 s after it got no alert.
- **Cause:** a doubtful second wave shares the first one's ID and raises its magnitude. The detector did not know of cancellations, so it did that for
  an ID which could no longer be updated. Associators and the committee also kept a match with such an event, or with an ID merged into it, for good.
- **Fix:** the detector is told which events are cancelled. Those absorb their own P wave, S wave and coda, but no later vertical wave. A cancellation
  releases the matches of other P waves.
- **Tried:** keeping the test for chance alignments in a coda. It still hid an M6.5 whose P wave arrived with the S wave of the cancelled event.
- **Cost:** if an operator cancels a real quake within its first 30 s, a later part of its rupture can warn again.
- **Test:** `test_main_shock_after_the_cancellation_of_its_foreshock_warns` in `tests/mesh/test_associator.py`, and
  `tests/mesh/test_event_reports.py`.
