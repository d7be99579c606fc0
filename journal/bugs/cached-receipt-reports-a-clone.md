# With two catalog processes, a wiped node reported a cloned key

**Found by:** the tester of the core (a model).

**Symptom:** A node uploaded to one process and then the other, lost its data directory, and returned to the first. It then reported that
another machine used its key.

**Cause:** A process answered an old cursor from its own last receipt. The node adopted that outdated cursor, was refused again, and took
the second refusal for another machine's upload.

**Fix:** The answer has the cursor from the database.

**Cost:** A replayed upload costs one read. It still takes neither the write lock nor the node's rate limit.

**Test:** `test_process_that_missed_an_upload_answers_with_the_current_cursor`.
