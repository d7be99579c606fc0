# A cancellation during a partition sounded the page again

- **Found by:** the clients tester (a model).
- **Symptom:** A page with a gateway on each side sounded once for a quake with two IDs, and again when the first ID was
  cancelled.
- **Cause:** A cancelled warning covered no duplicate, so the other ID became a new quake.
- **Fix:** A warning that was presumed a duplicate stays one after the original's cancellation. A new ID after a cancellation
  still sounds.
- **Cost:** None.
- **Test:** `test_cancellation_on_one_side_of_a_partition_does_not_sound_the_other_id`.
