# A small quake was reissued with the shaking of the next one

- **Found by:** an earlier swarm benchmark, for an associator that starts during a swarm, and a reviewing tester (a model) without any fault.
- **Symptom:** in 57 of 96 starts 0.5 to 4 s into the second of two M4.3, the first one's estimate rose by over 0.7, up to M7.3, or became uncertain
  by over 20 km. An M3 was also reissued as an M7 for 2 s when a separate M6 followed.
- **Cause:** a quake counts all shaking until another tracked one arrives. So it counted that of a quake which was not confirmed yet, was certified
  but not tracked, or was refused because a backlog had no measured coda rate and the model had seen few decayed records.
- **Fix:** certified quakes end the records too. A quake that has ended ignores new picks for 0.75 s, and is estimated again as soon as another is
  confirmed. The coda rate uses the whole backlog.
- **Second fix:** an uncertified second quake that arrived seconds late was still refused as chance. The [coda weights](noise-in-a-coda.md) accept it, and
  in a backlog the other weights no longer limit them. In 288 starts 1 to 8 s into the second quake, on new seeds, failures fell from 51 to 14.
  False detections in a coda did not change.
- **Open:** in those 14, the model refused 6 second quakes, 7 were taken for a coda, and one first quake had a wrong estimate.
  [Later repairs](s-picks-hide-a-weak-quake.md) made that rarer.
- **Tried:** recomputing a backlog's false-trigger rates after the first quake has claimed its picks: 13 of 96 against 12, before the new weights.
- **Cost:** a wave that shares the ID of a quake which has ended raises its magnitude up to 0.75 s later.
- **Test:** `test_resumed_quake_does_not_count_the_shaking_of_the_next_one` in `tests/seismology/test_backlog.py`, and
  `test_foreshock_does_not_take_the_magnitude_of_a_main_shock_with_its_own_id` in `test_identity.py`.
