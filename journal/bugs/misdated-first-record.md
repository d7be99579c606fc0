# A misdated first SeedLink record hid the next ones

**Found by:** the second tester of the sensors' fixes (a model)

**Symptom:** After a reconnection whose first record was an hour ahead, a knock 6 s later gave no pick.

**Cause:** The first record of a connection is trusted, so the next 10 s look like backfill.

**Fix:** A first record that is ahead of the node's clock is not trusted until another continues it.

**Cost:** A node with a slow clock can accept one backfilled record after it connects.

**Test:** `test_misdated_first_seedlink_record_does_not_hide_the_next_ones`
