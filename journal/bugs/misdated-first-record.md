# A misdated first SeedLink record hides the next ones

**Found by:** the second tester of the sensors' fixes (a model)

**Symptom:** After a reconnection whose first record was an hour ahead, a knock 6 s later gave no pick.

**Cause:** The first record of a connection is trusted, so the next 10 s look like backfill.

**Still open:** No fix was tried. The node's clock could decide between the two.

**Test:** `test_misdated_first_seedlink_record_does_not_hide_the_next_ones`, expected to fail
