# Two quakes in a city got a third ID where their P waves crossed

- **Found by:** `benchmarks.quakes.pairs`, in 2 of 80 pairs at 6,000 nodes.
- **Cause:** in a district that both P waves reach together, the first quake's track matched both certified events. The second wave then could not
  adopt the second event's identity, and its own mark separated it from that event.
- **Fix:** of two events that are marked separate, a track matches only the better one. Of 60 pairs, one had this fault. The benchmark counts one
  more, which has two IDs, but evidence that it attributes to neither quake.
- **Cost:** none measured.
- **Test:** the case `crossing waves` in `tests/seismology/test_identity.py`.
