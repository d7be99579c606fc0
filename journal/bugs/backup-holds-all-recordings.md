# A backup from PostgreSQL read up to a gigabyte of recordings at once

**Found by:** a lead from reading the code.

**Symptom:** The copy held 10,000 rows at a time, and a recording takes 108 kB.

**Cause:** One batch size served every table.

**Fix:** Tables with large rows are copied in small batches.

**Test:** The test of a backup's memory in `tests/catalog/test_maintenance.py`.
