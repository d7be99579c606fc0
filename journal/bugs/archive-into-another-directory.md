# An interrupted archive run that was repeated into another directory stored picks in both

**Found by:** a tester of the fix for interrupted commands (a model).

**Symptom:** After a kill, a run into a second directory archived the same picks. The next run into the first directory then
published its pending file too. After a kill just behind the commit, the only copy kept its `.pending` name.

**Cause:** A pending file was published if its picks had left the database, whichever run had deleted them.

**Fix:** Each pending file has a unique name, which is registered with its directory before the file is written. The deletion marks
that name in the same transaction, and only a marked file is published. Every run also completes the registered files of other
directories that no process has locked. A file that a restored database does not know is judged by its picks, as before.

**Cost:** Two more small transactions for each file.

**Test:** `test_archive_that_is_repeated_into_another_directory_stores_each_pick_once`, with a kill at each step.
