# A disk fault of two minutes lost a recording

**Found by:** the history tester (a model).

**Symptom:** A disk was full from 20 to 125 s after a quake. The node kept running, and uploaded only the 16 s that it had saved at the alert.

**Cause:** A recording counted as finished even if its last write had failed. A write that hung also stopped the cutting of recordings, while the buffer moved on.

**Fix:** Recordings are cut on time and wait in memory. A separate task writes them, and retries every 28 s.

**Regression of that,** found by a tester (a model): uploads waited for the write, so a disk that stayed full withheld even the saved part. A finished recording is
now uploaded from memory, and once more when its file has been written.

**Cost:** Up to 16 recordings of 108 kB in memory, beside those in progress. Above that, the weakest is lost, and so are all at a restart during the fault.

**Test:** `test_recording_outlasts_a_disk_fault_that_is_longer_than_the_buffer`
