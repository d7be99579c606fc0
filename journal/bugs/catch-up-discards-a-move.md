# Catching up after a restore could discard a move

**Found by:** the third tester of the restore's fixes (a model)

**Symptom:** A node that the backup lacked was imported again and moved. When the server then found a later roster with
that node, the move was lost.

**Cause:** The restored registry had no entry against which the move could be seen as a change. Also, a move or
revocation of a member without a key did not count as unpublished, even once the recovered roster gave it one.

**Fix:** Each entry that is added after a restore joins the base of the merge. After a merge, any member that differs
from the recovered roster is a change to publish.

**Cost:** A second copy of those entries in the registry.

**Test:** `test_move_of_a_member_that_was_imported_again_is_kept`
