# A node that was alone in its cell had no copy of its picks

- **Found by:** the storage tester (a model). Both generated cities of 38,000 nodes have such a cell.
- **Symptom:** A connected node's saved pick was lost with its disk, while the catalog was down.
- **Cause:** Bisection gives cells no minimum size, and only a cell's own members are its aggregators.
- **Fix:** A node whose cell has under four sites also sends each pick to the aggregators of the nearest cell with three. They store it, and do not pass it to the detector.
- **Rejected:** Merging small cells. A merged cell could exceed the size limit, and adding one node could change a distant cell.
- **Cost:** Three acknowledged datagrams for each pick of such a node.
- **Test:** `test_copy_cells.py`.
