# A slow catalog clock refused a revoked node's earlier picks

**Found by:** the history tester (a model).

**Symptom:** The catalog's clock was 600 s slow when it read a revocation. The node's picks from 12 s before the revocation stayed unverified for good.

**Cause:** The catalog took the earlier of the published time and its own clock's reading.

**Fix:** The published time prevails. The catalog's own applies only to a roster that has none, as those of release 0.2.

**Cost:** If the publishing host's clock was ahead, later picks are stored too. They are marked as after the revocation, and the review does not use them.

**Test:** `test_published_time_of_a_revocation_prevails_over_a_slow_catalog_clock`
