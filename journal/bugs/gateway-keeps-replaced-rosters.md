# A gateway with one worker kept every replaced roster

- **Found by:** the stress tester (a model).
- **Symptom:** With 38,000 members, it grew by 8.6 MiB for each roster during which 500 connections arrived:
  21 copies after 20 versions.
- **Cause:** The worker freezes all objects out of the garbage collector's passes, the current roster among
  them. The topology and the relay assignment cached their own bound methods, and so were reference cycles,
  which no count of references frees.
- **Fix:** Those caches refer to their object weakly. After 30 versions, the same script finds one copy. A
  full pass at each roster was rejected, since it takes 9 ms for every 1,000 streams.
- **Cost:** A cache miss goes through a weak proxy; not timed.
- **Test:** `test_frozen_roster_is_freed_when_it_is_replaced`.
