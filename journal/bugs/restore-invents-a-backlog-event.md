# After a restore, refused noise became a backlog event

**Found by:** the tester of the operator's tools (a model).

**Symptom:** Five of 20 nodes felt a burst after a backup. They were the first to reach the restored catalog, which listed an M4.6. It
stayed after the other 15 had reported.

**Cause:** A node counted as off from 300 s after its last stored contact, even if the catalog was the absent one. A later report that
showed otherwise repeated no review.

**Fix:** The catalog stores its latest outage. Final reviews wait until the nodes that were online before it have reported, for at most
300 s. An overdue or first report also queues every backlog event during which that node turns out to have been running.

A tester of the fix (a model) found that a node's first report made it off until its latest boot. Its earlier runs now count too.

A catalog that started empty still listed such an event. It now counts the roster's nodes as silent witnesses until all have reported or 300 s have
passed, and then repeats its reviews. Waiting instead would delay every review of a new network that has one node off. `archive` ends that wait first, because it
would otherwise take the picks of a quake whose review was still to be repeated. It did so even if no pick was old enough, as a reader (a model) noticed,
so a scheduled `archive` in those 300 s listed the noise. It now ends the wait only if it has picks to take
(`test_archive_with_no_old_pick_does_not_end_the_wait_for_first_reports`).

**Cost:** Those 300 s. After an empty start, only a quake that too few of all members picked waits for them.

**Test:** `test_nodes_that_have_yet_to_reach_a_restored_catalog_are_not_taken_as_off`.
