# A network within one footprint never alerted on picks that arrived late

- **Found by:** the mesh developer (a model), after a late healing of a partition.
- **Cause:** such a network needs strong shaking that has not died down, and the test read only the latest record, which had decayed by then.
- **Fix:** the gate also counts the peak of a record of over 3 s. A node sends one only if the shaking has lasted or grown.
- **Cost:** none measured.
- **Test:** `test_network_within_one_footprint_detects_a_strong_quake_from_decayed_records` in `tests/seismology/test_detector.py`.
