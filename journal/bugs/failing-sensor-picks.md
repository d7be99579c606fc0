# Sensors that failed during shaking picked together

- **Found by:** a simulation, whose input was then changed to avoid it.
- **Symptom:** The end of the signal triggered up to 13 of 40 nodes, and gave a quake a second ID.
- **Cause:** The whitening filter cannot predict a sudden stop, any more than a new wave.
- **Fix:** Such a crossing is not confirmed if the latest sample differences have under a tenth of their recent energy.
  Of 240 signals that were cut and held, none gave a pick, against 14. Ratios of 0.05 and 0.2 did the same, and all
  2,113 outputs of the uncut signals were unchanged. With noise after the cut, 6 still picked against 20, all at two
  nodes whose noise was 0.01 to 0.09 m/s².
- **Cost:** None measured.
- **Test:** `test_sensors_that_stop_following_the_ground_during_shaking_do_not_pick` has the original input.

## Random samples in a plain picks file

Three sensors begin to deliver random samples just after a door has slammed at a fourth. The live detector refuses the reported case by its amplitude updates, but a plain picks file has only four times and four amplitudes.
Three gates for such files were tried, on networks of 4 to 7 nodes. *Strong* is 0.5 m/s² or more. The table counts false events in 40 replays each.

| The gate refuses | At one instant, ±2 m/s² | At one instant, ±0.1 to 3 m/s² | Within 0.5 s, ±2 m/s² | Within 0.5 s, ±0.1 to 3 m/s² |
|---|--:|--:|--:|--:|
| Nothing | 39 | 40 | 37 | 38 |
| Strong picks within 30 ms, and at most one other | 0 | 36 | 37 | 38 |
| The same, if that other is four times weaker | 0 | 39 | 37 | 38 |
| Three strong picks, one four times weaker, and a silent site | 7 | 39 | 7 | 35 |

None lost one of 102 detected quakes among 4 to 8 nodes. But each removes only the values of the reported case, and leaves at least 35 of 40 once the amplitudes vary: such picks then have the times and amplitudes of a
real quake's. None was kept. `tests/replay/test_failing_sensors.py` has the test that is expected to fail.
