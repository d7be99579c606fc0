# A returning node waited for its turn among the absent ones

- **Found by:** the checks' developer (a model), with a stricter deadline for returning nodes.
- **Symptom:** In a partition, a node whose dropout ended during a live alert was warned up to 9 s later.
- **Cause:** Each aggregator sent its digest to four absent members every 2 s, and most of the cell was absent.
- **Fix:** It also sends it to every absent member of its third of the cell. Of 90 returning nodes in 16 partitions of 120 nodes, two had waited 3.7 and
  6.6 s for a digest, and then none over 3 s.
- **Cost:** Up to one small datagram for each absent node every 2 s, while an alert is live.
- **Test:** `test_returning_nodes_are_warned_soon_although_most_of_their_cell_is_absent`.
