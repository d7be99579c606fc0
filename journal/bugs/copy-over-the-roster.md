# Copying over the roster killed the catalog

**Found by:** the tester of guards (a model)

**Symptom:** `cp` over `roster.bin` gave wrong answers, and a slow copy gave SIGBUS.

**Cause:** Every component mapped the file, so its bytes could change after verification. A bad sector or a hung disk
could also have stopped a node at any page fault.

**Fix:** `read_roster` maps a private copy in memory.

**Cost:** The roster can no longer be paged out: 6.4 MB for each process at 38,000 members. It is shared memory, so the
resident set size that the footprint benchmark reports omits most of it.

**Test:** `test_loaded_roster_is_unaffected_by_a_copy_over_its_file`
