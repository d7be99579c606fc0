# An S wave with a vertical onset got a second ID, and a P wave without one got none (partly open)

- **Found by:** two reviewing testers (models), who compared the detector with that of 934d247, and the history tester (a model).
- **Symptom:** the S wave of a real record warned again. At sideways sensors, a main shock got no ID. In the catalog's review, an alerted quake moved by 75 to
  120 km when another followed 13 to 18 s later.
- **Cause:** the phase of a later wave was decided by polarization and by the delay that an uncertain distance allows. The slope of its times against the first
  P wave, which is 1 for P and 1.73 for S, only had to be within a tolerance that both often meet. A wave fitted as S could also count as having its own S wave.
- **Fix:** the two slopes are compared. One decides if its misfit is under 0.7 of the other's. A repeated P wave must also have most of the first one's sites
  and polarizations, and a residual under 0.11 s. In a picks file, such picks are no S picks for the distance.
- **Regression:** a reviewing tester (a model) found that the P wave of a quake at half the depth has the same slope as the S wave, and so warned nobody. Now
  the slope counts as S only for a wave whose own best fit is an S wave. Of 600 such pairs (live, as files and with sideways sensors), none is missed because of
  this rule. Merely excluding vertical waves missed 5. That wider rule also spared 5 of 200 regional quakes a second ID, and `real` 8100036.
- **Cost:** in a picks file, a later part of a long rupture can pass as a repeated P wave: 3 more second IDs in 800 single quakes on the tuning seeds,
  and 1 in 450 on the others.
- **Tried:** without the limits on the residual and the sites, 15 of 550 single quakes in files got a second ID, against 4. Applying the rule for the distance to
  live picks hid a quake of a swarm, whose predecessor lost its S picks.
- **Since then,** the catalog [stores the phase hints and updates](../stored-measurements.md), so what follows on picks files applies only to plain ones.
- **Open:** where the P wave crosses the network too quickly for the slopes to differ: `outside` 8100037 and `real` 8100039 as picks files, and
  the vertical S waves of `real` 7700047 and 8100036.
- **Test:** `tests/seismology/test_moveout.py`, with expected failures there and in `test_open_faults.py`.

| Seeds that were not used for tuning | Before | Now |
|---|--:|--:|
| Second IDs: 150 `real` quakes | 9 | 6 |
| Late or missed: 150 main shocks after a foreshock, with 40 to 90% of the sensors on their side | 27 | 15 |
| Picks files, missed: 150 second quakes at the same hypocenter, 8 to 20 s later, with weak S waves | 114 | 21 |
| Their magnitudes over 1 too high | 17 | 1 |
| Picks files, missed and late: 485 quakes of `swarm` | 38, 48 | 35, 43 |
| Picks files, second IDs: 450 single quakes | 11 | 12 |

The rules above have since been replaced by [one fitted score](../separation-score.md). Of the open cases, `outside` 8100037 and `real` 7700047 still fail.
