# An emergency leader gave up its turn while the others waited for it

- **Found by:** recorded seed 7638, whose alert took 1.61 s after an unrelated change.
- **Cause:** A partition took two members of a new emergency epoch. Its leader stepped down to choose others, which put it last in the order
  of turns. The remaining members had promised its ballot, and waited for it to time out.
- **Fix:** While a quake is waiting, such a leader starts the next ballot at once, but only once in each turn. From the loss of two members to the
  certificate took 0.46 to 0.51 s before, and 0.25 to 0.35 s after (16 runs each).
- **Cost:** A leader that cannot finish may hold its turn for one more ballot.
- **Test:** `test_emergency_leader_that_loses_two_members_keeps_its_turn`.
- **The same between quakes:** see [emergency-epoch-without-a-leader](emergency-epoch-without-a-leader.md).
