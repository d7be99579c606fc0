# Applications were lost, or came back after their erasure

**Found by:** the operator's tester (a model). Each showed in 3 of 3 runs.

**Symptoms:**

- `erase` exited 0 while the second disk was not mounted, and the name and contact were pending again after the next start.
- A restore of an earlier backup made an erased application pending again, and copied it to the second disk.
- A replaced second disk got only the pending applications, so a later loss of the server lost the approved ones.

**Cause:** A missing copy could mean erased, lost or unmounted, and the registrar always took it for lost. A mount point exists without its disk.

**Fix:** Both disks record the IDs of erased applications, and the start of the registrar and `restore` merge them: an erasure on either disk wins, and every other application, in any state, is copied. The registry remembers that
`copy_directory` has been on another device. If it is on the registry's own one later, `erase` fails and the page answers 503. Before, the page also confirmed "stored twice" with both copies on one disk.

A marker file on the second disk was considered instead of the device. The registrar would have to create it on a new disk, and could not tell that from a bare mount point. An empty copy as the record of an erasure was
rejected, because a file that a crash had truncated would erase an application.

**Cost:** One empty file and one row for each erasure. A network that has had a second disk cannot go back to one.

**Tests:** `tests/administration/join/test_copies.py`.

The tester's script for the restore failed on any file on the second disk. Its copy now fails on any file with content, and passes.
