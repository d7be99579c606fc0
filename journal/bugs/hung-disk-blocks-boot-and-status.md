# A hung disk blocked the boot, the status and the health reports

- **Found by:** the storage and guards testers (models).
- **Symptom:** A node had not started after 55 s. On a running one, `/health` and `node status` hung, and the last
  report said that the disk was fine.
- **Cause:** The status sockets were created on the event loop. The status and the forwarder waited for the log's thread
  without a deadline.
- **Fix:** The sockets are bound on a thread, and again after a failure. A call to the log that lasts over 5 s marks the
  disk as failed, and a second task then sends the reports. The command's own disk probe is a process with a timeout.
- **Rejected:** A timeout on the forwarder's reads, with which a disk that is always slow might never deliver.
- **Cost:** None.
- **Test:** `tests/node/test_status.py` and `test_hung_disk_is_reported_and_delivery_resumes`.
