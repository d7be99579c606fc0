# Committee restarts: a second ID, and emergency alerts afterwards

- **Found by:** the design's own analysis, and a tester (a model) who saw only emergency alerts after two lost disks and a revocation.
- **A second ID:** Not reproduced. In 200 virtual runs, three or five members restarted on intact disks around the decision, for 0.01 to 2 s, together or in turn.
  Each quake had one ID within 2 s of its first P, because a new leader reuses the record or certificate of any member that it reaches.
- **What remains cannot be fixed:** Let three members decide an ID, send it only to a gateway that is then cut off, and stay down for over 1.5 s. The others see the same
  as if those three had crashed before deciding, in which case they must alert within 1.5 s. A vote on disk would not help, since its owner is down. It would for a restart within that time,
  but then every alert would wait for three disks. Both IDs are linked later.
- **Emergency alerts:** These are the documented 120 s in which restarted members are no voters, because the revoked member cannot promise. In six orders of wipes and
  revocation, five voters were back within 133 s of the revocation.
- **Test:** `test_three_brief_restarts_during_a_quake_give_it_one_id` and `test_alerts_are_regular_again_after_two_lost_disks_and_a_revocation`.
