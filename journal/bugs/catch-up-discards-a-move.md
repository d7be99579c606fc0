# Catching up after a restore can discard a move

**Found by:** the third tester of the restore's fixes (a model)

**Symptom:** A node that the backup lacked was imported again and moved. When the server then found a later roster with
that node, the move was lost.

**Cause:** The restored registry has no entry against which the move could be seen as a change.

**Still open:** No fix was tried. Each new entry could be added to the base of the merge when it is imported.

**Test:** `test_move_of_a_member_that_was_imported_again_is_kept`, expected to fail
