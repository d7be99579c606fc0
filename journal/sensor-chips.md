# Reading cheap accelerometer chips

## Problem

A host with an ADXL355, ADXL345, MPU-6050 or LSM6DS3 had to write a script. One in the style of the tutorials, a sleep and a read, gave 88 samples a second and failed the check.
**No hardware was available, so nothing here has run on a real chip.**

## Kernel drivers, libraries, or registers

| Option | Finding |
|---|---|
| The kernel's IIO drivers | The stored `bcm2711_defconfig` of raspberrypi/linux builds only the MPU-6050's, and a later `bcm2712_defconfig` also the ADXL355's. Neither has the ADXL345 or the LSM6DS3. The ADXL355 driver, in the version read, uses ±2 g and one interrupt for each sample, without the FIFO. The MPU-6050's overlay takes an interrupt pin. Two chips would still need drivers of our own. |
| Adafruit's libraries, and the packages `adxl355` and `lsm6ds3` | Three packages from Adafruit and two others, of which `adxl355` is an alpha that counts the FIFO's entries and does not read them. They were not examined further. |
| **Registers, through `smbus2` and i2c-dev** | About 30 lines for each chip, one wiring scheme, no overlay and no interrupt wire. |

SPI was left out: all four speak I²C, and 100 kHz carries several times the ADXL355's data.

## What the drivers rely on

| Chip | Checked against | Not checked |
|---|---|---|
| ADXL355 | The kernel's `adxl355_core.c`, Analog Devices' no-OS driver (FIFO entries and markers), and the range codes of the `adxl355` package | The filter's delay of 12 ms and the meaning of `I2C_HS` are from memory of the data sheet. |
| ADXL345 | I2Cdevlib's register map and its quotations of the data sheet, and Klipper's FIFO reader | The delay of 5 ms is an estimate. |
| MPU-6050 | The kernel's `inv_mpu6050`, and I2Cdevlib (rate, filter, its delay of 4.9 ms, FIFO reset and overflow) | The later chips' filter may be some milliseconds slower. |
| LSM6DS3 | ST's register headers for it and for the LSM6DS3TR-C, and the kernel's `st_lsm6dsx` | The delay of 5 ms is an estimate. ST's forum has a report of a misaligned FIFO in the LSM6DSM; the driver then starts afresh. |

The offsets, noise densities and prices are from memory, or from `sensor-noise.md`. The emulators have the same sources and the same filter delays as the drivers,
so they cannot show a misreading of those. Users of several libraries report that boards sold as an MPU-6050 answer with the ID 0x70 or 0x98, in one case 13 of 20, so those are accepted.

## Times

A chip's oscillator can be percents off. Each count of the FIFO shows that its newest sample was made within one sample interval before the count.

| Option | Why, or why not |
|---|---|
| Date each block by its receipt, at the nominal rate | Nearly every block would begin a new segment of a recording. |
| Resample to 100 Hz | Linear interpolation modulates the noise by a factor of two in energy, which the STA/LTA would see. Not built. |
| **Follow a line, and move it only when it is 2 ms outside those bounds** | The rate is then measured again, over up to two minutes. The first second only measures it, so that the picker never sees a change of 5% and restarts. |

The cost: a recording has several rates. One of 90 s came out of the FDSN encoder as 23 traces for each axis, with times within 7 ms. ObsPy must resample those before it can merge them.

An MPU-6050's FIFO has no markers, and an overflow shifts its bytes, which would look like violent shaking. A pause can also fall between the count and the read. The reader therefore
discards a poll if the time since the previous one could have filled the FIFO. The first version measured that time from the count's request, counted a pause twice, and lost samples after pauses of 0.2 s that the FIFO had covered.

## Results

`python -m benchmarks.sensor_chips`, one run on a shared x86 host, with a bus of 100 kHz and an oscillator that is 3% fast. Times are p50 / p99 / maximum in ms.

| Chip | Error of the times: 15 min of virtual time, with drift | 15 s of real time | From the FIFO to the picker | Reader and picker, CPU ms/s |
|---|---|---|---|--:|
| ADXL355 | 1.5 / 3.1 / 3.7 | 2.1 / 3.2 / 3.5 | 9.7 / 17.5 / 17.8 | 18.5 |
| ADXL345 | 1.4 / 2.8 / 3.4 | 1.3 / 2.8 / 2.9 | 9.1 / 17.4 / 17.6 | 18.0 |
| MPU-6050 | 1.4 / 2.8 / 3.8 | 1.4 / 3.1 / 3.2 | 9.2 / 17.0 / 17.2 | 17.1 |
| LSM6DS3 | 1.5 / 3.1 / 4.0 | 2.0 / 4.1 / 4.7 | 9.4 / 17.3 / 17.6 | 18.2 |

The chip's own filter adds its delay to the third column. The CPU time excludes the emulator, and so has nothing for the kernel's driver.

Six whole nodes with chips took 19 to 24 ms/s, about the idle target of 2% of a core or above it. At the same time, three nodes took 11 to 14 ms/s with a script, and the script, which read no bus, 6.
The cost is spread evenly over the 67 wake-ups a second of each of two threads, the calls of `smbus2`, and the decoding and dating. Polling on the event loop would save one thread, and block the mesh for 2.5 ms in every 15.

Nine `quakemesh node` processes, with all four chips and set up by `sensor setup`, played the Pleasant Hill M4.5 at its stations' positions. They certified one event, with magnitudes of 4.2 to 4.8, and all nine sirens
(threshold II) started 4.0 s after the origin, where the P waves take 2.7 to 4.0 s. That was one run.

On two of those records, the first pick was within 30 ms of the original's on the ADXL355, within 0.15 s on the LSM6DS3, and 0.16 to 0.56 s late on the others. The test's first bound of 0.15 s for all
was a wrong guess: their noise hides the start of these P waves. Each of eleven deliberate faults in the drivers made a test fail.

## Comparison with Linux's drivers

No mismatch was found in these, which were read and not run:

| Chip | Source | Compared |
|---|---|---|
| ADXL345 | `adxl34x.c` at 03e369d9 | The ID, all register addresses, and the bits for measuring, range, resolution, FIFO mode and count |
| MPU-6050 | `inv_mpu_iio.h` at 0154ec71 | Four IDs, the power, user control, FIFO count and data registers, and the values for filter, divider and range. The addresses 0x19, 0x1A, 0x1C and 0x23 were not compared. |
| LSM6DS3 | `st_lsm6dsx_core.c` at 007f2ebb, `st_lsm6dsx_buffer.c` at 05909cd9 | Both IDs, rate, range and scale, block update, decimator, and the FIFO's mode, status and data registers. The overrun bit and the pattern register were not compared. |
