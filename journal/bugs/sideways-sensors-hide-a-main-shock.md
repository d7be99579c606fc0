# Sensors on their side made a main shock late, or hid it

- **Found by:** the benchmark `quakes.identity`, in 8 of the 200 quakes of `sideways-pair`.
- **Cause:** a sensor on its side picks the P wave as horizontal, so the next quake resembles the S wave of the last. The node knew its tilt, but only reported it.
- **Fix:** the picker turns the samples so that gravity is vertical, if it is over 30° off. It takes the first finite sample for gravity, and follows a sensor that is turned while it runs, within 1,000 samples. Recordings keep the sensor's own axes.
- **Cost:** one counter for each block of an upright sensor.
- **Remaining:** a sensor that subtracts gravity cannot be leveled. The sideways and tilted sensors of the benchmarks and of three detector tests now subtract it, so that they still test the detector alone. Of 199 such quakes, from seed 50,000, one is missed and two are late.
- **Test:** `test_tilted_sensor_picks_a_vertical_wave_as_p`, and an expected failure in `tests/seismology/test_open_misses.py`.
