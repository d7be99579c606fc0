# Restored applications were listed and approved in a random order

- **Found by:** CI, through a test that had passed by chance.
- **Symptom:** After a restore, `approve --all` could give neighboring homes other sites than it would have before. `test_neighbor_of_a_member_that_a_restore_recovered_shares_its_site` failed in 21 of 30 runs.
- **Cause:** Applications were listed in the order of their rows, and the copies from the second disk are inserted in the order of a set of random IDs.
- **Fix:** They are listed by the time at which they were received, which the copies keep.
