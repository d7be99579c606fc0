# Keys of a past epoch captured a node that was cut off with them

- **Found by:** the mesh developer (a model), in a review of the threat model. It was a regression from the [fork poll](forked-epoch-chain.md).
- **Symptom:** Five nodes were cut off with ten stolen keys, among them three of a past epoch, and followed their branch. Its committee answers,
  so such a node would refuse the emergency alerts of its side, and accept that committee's cancellations. In release 0.2, a node never left its branch.
- **Cause:** The poll compared only the answers, however few.
- **Fix:** A node that reaches neither over half of its sample nor its own committee's majority does not switch.
- **Cost:** After a real fork, a node whose committee is down follows the other branch only once over half of the nodes answer.
- **What remains:** Stolen keys that are most of the answers of a connected node still win. No rule can tell that from a real fork, in which the smaller
  branch must yield. A client accepts a certificate of any past epoch from its gateway, and did so in release 0.2 too.
- **Test:** `test_keys_of_a_past_epoch_cannot_capture_nodes_that_are_cut_off_with_them`.
