# One incomplete read misaligned an MPU-6050 until the node's restart

- **Found by:** the tester of outside devices (a model), with a real node on the emulator.
- **Symptom:** A node at rest uploaded picks of 13 to 19 m/s², with the status `ok`. Boards with the ID 0x72 were also refused.
- **Cause:** `count_samples` discarded the remainder of the FIFO's byte count. A chip that leaves a transfer early reads as 0xFF, with no error.
- **Fix:** A remainder in two counts in a row clears the FIFO. A transfer that ends in 0xFF is followed by such a count, and one that ends in a whole sample of 0xFF is discarded, so the damaged sample is not passed on either.
  The ADXL345 and LSM6DS3 read through the same check. The ID 0x72 is accepted; whether that clone's FIFO works alike is unknown, and `sensor setup` checks its rate and scale.
- **Cost:** A gap of a few samples at each fault, and a further count of 0.5 ms after about one transfer in 256, or after most if a little-endian chip's z axis is slightly negative. An ADXL345, which drops a whole entry at any read, can still pass one damaged sample.
- **Tests:** `test_incomplete_read_of_an_mpu6050_yields_no_wrong_sample`, `test_lost_fifo_entry_does_not_swap_the_axes` and `test_mpu6050_clone_is_read`.
