# A kill or a full disk left the catalog's commands half done

**Found by:** the storage tester (a model), for `archive` and `backup` on a full disk. Interrupting every command at
every step showed the rest.

**Symptom:** On a full catalog disk, `archive` crashed before it freed anything, and a complete `backup` exited 1. After
a kill, a restored catalog could keep revoked tokens, an operator could exist whose token nobody had seen, `history`
could lack a command that had taken effect, and a partial export blocked its own repetition.

**Cause:** A command's effect, its history entry and the revocations after a restore were separate transactions. SQLite
needs free space even to delete. Database errors were not handled.

**Fix:** A change commits with its history entry, a restore amends its copy before that appears, and an export is
renamed into place. The running catalog keeps a file of reserved space, which a command frees while it runs on a full
disk. `archive` halves its transaction until it fits. Its files get their final name only after the deletion has
committed, so a repetition with other batches cannot put a pick in two files. Database errors exit 2.

**Cost:** Up to 64 MiB of the catalog's disk.

**Test:** `tests/catalog/test_interrupted_commands.py`.
