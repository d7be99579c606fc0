# A regional quake's S wave got a second ID in a small network

- **Found by:** a tester (a model), with 8 nodes within 8 km and synthetic waveforms.
- **Symptom:** an M7 at 220 km got IDs at 1.2 s and 26.7 s, and each sounded all sirens. It is a regression of 5cbd395.
- **Cause:** the P solution is far too near, so four times `compute_s_delay_s_max` is below the true S delay of 26 s.
- **Fix:** the ratio is 5, which is safe now that it applies [only until an S wave was seen](foreshock-hides-a-main-shock-outside-the-network.md).
  From 15 s on, a wave also counts if half of its sites picked it as horizontal and did not pick the P wave so.
- **Result:** at 60 to 220 km, second IDs fell from 8 to 3 of 100, on the seeds used for tuning. With varied frequencies and durations, on new seeds,
  they went from 4 to 3 of 200.
- **Tried:** accepting half-horizontal waves at any delay hid a main shock 9 s after its foreshock. Counting sites whose P pick was horizontal too
  hid or delayed 9 more of 150 main shocks at sideways sensors.
- **Open:** a quake that seems over five times too near, such as a short pulse from 280 km, and an S wave whose onset is vertical.
- **Test:** `tests/seismology/test_regional_s_delay.py`, and two expected failures in `test_open_faults.py`.

The rules above have since been replaced by [one fitted score](../separation-score.md). Both expected failures remain.
