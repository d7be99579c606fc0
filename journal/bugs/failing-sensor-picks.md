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
