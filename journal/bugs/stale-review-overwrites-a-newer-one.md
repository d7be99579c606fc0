# A delayed review cancelled a quake that a newer one had found

**Found by:** the storage tester (a model).

**Symptom:** With two catalog processes, one read three picks and was delayed. The other published an event from seven
picks, and the first then cancelled it for good.

**Cause:** Only the removal of a window from the queue checked that the window was unchanged. The results were written
unconditionally.

**Fix:** Each window records the highest pick ID that its stored review saw. Every transaction that writes results
compares with that, and needs the window to be still queued. A preview never changes a backlog event.

**Rejected:** Writing only if the window was unchanged. Late picks that arrive more often than a review completes then
kept every result from being stored.

**Cost:** One small row for every two minutes.

**Test:** The tests of a delayed review and of a changing window in `tests/catalog/review/test_past_state.py`.
