# A node on a slow link keeps a clock error that NTP has corrected (open)

- **Found by:** a mesh tester (a model), with 9 nodes.
- **Symptom:** two nodes with a round trip of 0.6 s booted 0.5 s slow. After their hosts' clocks stepped to the true time, they kept a correction of -0.5 s
  for the 160 s observed. Their picks were 0.5 s early, and `node status` reported a clock problem. All sirens sounded. It is a regression of aced810.
- **Cause:** `Clock.add_sample` replaces a slow sample that agrees with the node's time by that time. The consensus then undoes the host's step, and each later
  slow sample renews it. The error is at most about the round trip.
- **Untested fix:** keep the measured value and tolerance, or count such a sample only in the denominator.
- **Test:** `tests/mesh/test_open_link_faults.py` (xfail).
