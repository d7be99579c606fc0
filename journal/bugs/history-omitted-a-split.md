# The virtual history omitted a split

- **Found by:** the virtual campaign, seeds 1000401009, 1061000066, 1061000222, 1061003014, 1061003095 and 1061003198.
- **Symptom:** Nodes were unwarned or late, or a quake had two IDs, in a network that the checker took for connected.
- **Cause:** The harness, not the mesh. Failed links leave two sides that only the gateways join. In each seed, a partition then took both
  gateways away from some nodes of both sides. No path was left between those, over any number of hops, but the history recorded only the partition.
- **Fix:** The history also records the connected components, if there are more of them than sides. The schedules are unchanged. Each
  component with a quorum must now alert by itself, and its ID must be merged.
- **Cost:** None.
- **Test:** `test_history_records_a_split_only_if_no_path_is_left`, and those seeds in `regression_seeds.txt`.
