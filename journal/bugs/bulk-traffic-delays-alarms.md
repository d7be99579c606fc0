# Key downloads and replays delayed alarms by up to 25 s

- **Found by:** the stress tester (a model), behind a link of 150 Mbit/s.
- **Symptom:** After a roster of 38,000 members, 300 verifying subscribers downloaded 400 MB at once, and
  pages got an alarm with a p99 of 4.8 to 24.5 s. After 128 events in 15 minutes, a reconnect storm's replays
  of 31 kB each did the same (4.3 to 21.7 s).
- **Cause:** Both were written outside the pacer, and continued during alarms. `known` applied only to
  versions older than 15 minutes, and a live version came last in the replay.
- **Fix:** A stream begins with the status and the current warnings alone, and `known` omits any other
  version. History, explanations and keys go through a second pacer, which stops while an alarm is queued and
  keeps 512 KiB unacknowledged. It serves the oldest transfer first, since round-robin would let all downloads
  of a storm reach the 120 s limit unfinished. A subscriber that already has keys marks its download, which
  then yields to those of starting subscribers. A random delay in the client was rejected: it postpones
  revocations, and does nothing for a storm after a power cut.
- **Cost:** A worker's history and keys together flow at no more than 512 KiB a round trip: 41 Mbit/s at 100
  ms. The page's own files are not paced.
- **Test:** `tests/gateway/test_bulk_writes.py`.
