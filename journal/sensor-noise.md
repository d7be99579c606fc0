# The noise of cheap chips

The docs and the generator gave an ADXL345 0.014 m/s² of noise, and `sensor check` allowed 0.03. A healthy one therefore failed, and a network of them was shown as
"0 of 30 working" although it warned.

| Chip | Data sheet | m/s² RMS |
|---|---|---|
| ADXL345, 100 Hz | 290 µg/√Hz horizontal and 430 vertical; 0.75 and 1.1 counts of 3.9 mg | 0.029 and 0.042 |
| ADXL345, 400 Hz | Under 1.5 and 2.2 counts | 0.057 and 0.084 |
| MPU-6050, 44 Hz filter; 260 Hz, its default | 400 µg/√Hz | 0.03; 0.063 to 0.08 |
| ADXL355 | About 22 µg/√Hz, from a secondary source | 0.001 |

The limit is now 0.1. A limit of 0.055 would pass the recommended settings only, and count an MPU-6050 with its default registers as broken.

`python -m benchmarks.sensor_noise 140000 12` runs 12 quakes of each magnitude on 30 nodes in virtual time. Each cell has the number that alerted, and the
medians of the time from the first P wave to the alert and of the last magnitude.

| Sensors | M3.5 | M4.5 | M5.5 | M6.5 |
|---|---|---|---|---|
| The generator's mix | 12, 1.13 s, 4.0 | 12, 0.99 s, 4.7 | 12, 1.00 s, 5.3 | 12, 0.99 s, 6.7 |
| Half ADXL345 | 11, 2.33 s, 4.2 | 12, 1.11 s, 4.7 | 12, 1.12 s, 5.3 | 12, 1.14 s, 6.7 |
| All ADXL345 | 6, 2.92 s, 4.2 | 11, 1.26 s, 4.7 | 12, 1.20 s, 5.4 | 12, 1.31 s, 6.8 |
| All unfiltered MPU-6050 | 1, 2.87 s, 4.6 | 9, 1.98 s, 4.9 | 12, 1.39 s, 5.7 | 12, 1.44 s, 6.8 |

The first run seemed to turn an M3.5 into an M6.2 on ADXL345s. The cause was the generator, which scales each burst of noise to 14 to 21 times the sensor's noise, so a bus shook
a compact network at 0.6 m/s². The benchmark now has no bursts, and the [`realistic` cases](realistic-refit.md) measure false alerts on such sensors.

The trigger for slowly growing shaking picked an ADXL345's own noise 6 times in 10 h. It now also requires 2.5 times the STA peak of the quietest 12 s, and picks none.

The generator's two cheap grades are unchanged, because the recorded seeds and the fitted weights depend on them.
