# `replay` refused the catalog's archives with a wrong cause

**Found by:** the tester of the operator's tools (a model), as a lead

**Symptom:** The docs call the `.csv.gz` archives picks files, but `replay` said that they were not UTF-8.

**Cause:** Tables were never decompressed.

**Fix:** A table whose name ends in `.gz` is read with gzip.

**Cost:** None.

**Test:** `test_compressed_table_is_read_unless_it_is_truncated`
