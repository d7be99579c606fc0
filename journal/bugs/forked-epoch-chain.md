# A lost disk forked the epoch chain for good

**Found by:** the mesh tester (a model).

**Symptom:** After one lost disk and a staged return of power, 7 of 14 sirens and the subscriber missed every later
quake, and the catalog refused its alerts.

**Cause:** A member without state became a voter after 120 s, and decided a second successor with two members that had
missed the first. Each branch then rejected the other.

**Fix:** A replacement needs half of 30 witnesses, and a recovery more than two thirds. The chain keeps rival
branches. Members follow the one that most of 32 random peers follow; clients and the catalog verify all. With real
processes, all 14 sirens and the subscriber were then warned of both quakes.

**Tried or rejected:** By reasoning only. Letting the longest or earliest branch win would give the network to three
keys of any past epoch. Recovering only with all five members would never replace one that a power cut has destroyed.

**Cost:** A committee that reaches under half of the witnesses replaces nobody. After a power cut that a member does
not survive, alerts stay emergency ones until over two thirds of them are back. An acknowledgement has 7 more bytes, and
the catalog a migration.

**Test:** `tests/consensus/test_forks.py`, "long outage" in `tests/consensus/test_interleavings.py`, and
`test_forked_chain.py` in `tests/gateway` and `tests/catalog`.
