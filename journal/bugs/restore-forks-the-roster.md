# A restore with an old roster forked it

**Found by:** the tester of the operator's tools (a model)

**Symptom:** Restored with the roster of a node that was one version behind, the server reused a version number, undid a
revocation and gave a member's index to another.

**Cause:** `restore` trusted the file that it was given.

**Fix:** The server catches up before it signs. `restore`, and the first publication after it, ask the catalog, the
gateways and up to 256 nodes for a later roster, with the datagrams that members use among themselves and the network's
key as identity. Changes made after the restore are merged, and an unpublished index yields to its published owner. A
retired key learns only the version, so an old backup with an old roster is refused. The next version skips 1,000
numbers.

**Not chosen:** Members could refuse a roster that contradicts theirs, but that leaves them with another topology for
good, which endangers alerts. Members could push their roster to the server, but that races with the first publication.

**Cost:** Up to 2 s more for both commands if a member does not answer, and a thousandth of a key's version numbers for
each restore.

**Remainder:** See [a roster that only offline members have](roster-of-offline-members.md).

**Test:** `tests/administration/test_restore.py`

**After review:** The tester of this fix (a model) found three gaps. A later roster that the organizer copied in was
taken for an interrupted publication and never merged, which put a live network back in shadow mode. Whole entries were
merged, which lost a new move. Nothing was recovered without a pending change. The registry now keeps the roster that it
has merged, merges by field, and the registrar asks every 20 s. Tests:
`test_roster_that_is_copied_in_after_the_restore_is_merged`, `test_registrar_catches_up_without_a_pending_change`.

**After a second review:** Another tester (a model) found that a roster is the wrong base for that merge: a backup's
unpublished move counted as newer than its published correction. The base is now the registry as restored. The query
also held the registry's lock, which delayed a cancellation by 14.6 s while the catalog hung (load average 36 to 47). It
now releases the lock, and orders no longer wait for it. Tests:
`test_only_changes_after_the_restore_override_a_later_roster`, `test_registry_is_not_locked_during_a_query`,
`test_order_does_not_wait_for_a_locked_registry`.
