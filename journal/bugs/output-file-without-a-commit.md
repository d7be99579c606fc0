# `invite` and `register` left a worthless file

**Found by:** a tester of the organizer's commands (a model), as a lead

**Symptom:** If the registry could not commit, the file of codes or the member's configuration stayed. Its codes were
unknown, and the file blocked a second attempt.

**Cause:** The file is written inside the transaction, so that no code is issued without it.

**Fix:** A failed commit removes the file.

**Cost:** None. A kill between the write and the commit still leaves the file, but the command has then reported no
success.

**Test:** `test_output_file_is_removed_if_the_registry_cannot_commit`
