# A committee member that the roster lacked raised an exception

- **Found by:** a tester of the catalog's fixes (a model).
- **Symptom:** After a server restore, the other members logged an `IndexError` at each heartbeat.
- **Cause:** Their stored epoch named a node beyond the end of the restored roster, whose reachability they looked up.
- **Fix:** They skip that check. The node is replaced as a failed member after 60 s, unless the roster regains it.
- **Cost:** None.
- **Test:** `test_member_that_a_restored_roster_lacks_does_not_stop_the_committee`.
