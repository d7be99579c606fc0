# A pick counted at the position to which its node moved afterwards

- **Found by:** `virtual_campaign.py 91105 1 --operations`, as `no_quorum`.
- **Symptom:** A side of a partition alerted with four picks, of which one was made 15 to 18 km from the others.
- **Cause:** A roster moved that node 1.2 s after its pick. Aggregators and associators keep their picks across a roster change, and the new position completed a quorum. A change of
  the site alone does the same for the rule of three sites.
- **Fix:** A pick is no evidence if the roster lists a move of its node in the 30 s after it. The rule reads the signed time of the move, so it also holds for a member that has restarted
  since, or a pick that arrives late. The window keeps a server with a fast clock from silencing the node for longer.
- **Not chosen:** Judging the pick at the former station. A move can also correct a mistyped position, and then the former one is wrong.
- **Cost:** For up to 30 s, a moved node's earlier picks complete no quorum.
- **Simulator:** Its rosters now list their moves, as the registrar's do.
- **Test:** `tests/mesh/test_moved_nodes.py`.
