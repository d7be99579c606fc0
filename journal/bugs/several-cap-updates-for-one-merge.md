# One merge gave several CAP updates

- **Found by:** the connectors tester (a model).
- **Symptom:** After a partition healed, one gateway issued two `Update` messages and the other three. The manual
  promises one.
- **Cause:** Every delivered version became a message: the other side's version, the merged one and the survivor's link.
- **Fix:** The first version that links two IDs is the message. The other is one only if it changes the estimate. The other side's
  unlinked version is one only while it is live and has a new estimate, since it can then still warn. The feed also keeps it
  for as long as no merge has come. References still name every version, because another gateway may have sent it.
- **Also:** The generated sequences showed that a merge of two separate warnings referenced only one of them. It now has both.
- **Test:** `test_merge_after_a_partition_is_one_update`, `test_late_healing_is_one_update_on_either_side`.
