# A delayed review cancelled a quake that a newer one had found

**Found by:** the storage tester (a model).

**Symptom:** With two catalog processes, one read three picks and was delayed. The other published an event from seven
picks, and the first then cancelled it for good.

**Cause:** Only the removal of a window from the queue checked that the window was unchanged. The results were written
unconditionally.

**Fix:** Every transaction that writes results makes that check. A preview may write while its window is still queued,
and never changes a backlog event.

**Test:** The test of a delayed review in `tests/catalog/review/test_past_state.py`.
