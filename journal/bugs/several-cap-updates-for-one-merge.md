# Open: one merge gives several CAP updates

- **Found by:** the connectors tester (a model).
- **Symptom:** After a partition healed, one gateway issued two `Update` messages and the other three. The manual
  promises one.
- **Cause:** Every delivered version becomes a message: the other side's version, the merged one and the survivor's link.
- **Fix:** None tried.
- **Test:** `test_merge_after_a_partition_is_one_update`, expected to fail.
