# Outputs treated a warning's duplicate IDs separately

- **Found by:** the second clients tester (a model), with a partition on real processes.
- **Symptom:** After a cancellation, webhooks and `subscribe` got the other ID with `live: true`. A CAP Update
  of the second ID replaced a circle of 200 km by one of 22 km. A correction under the other ID left the wrong
  explanation on phones.
- **Cause:** Each was derived from one version or ID, and not from the warning.
- **Fix:** A version is live only while no cancellation has ended it, also in the JSON stream. A CAP message
  has the areas of all open IDs, and a live estimate if there is one. An explanation replaces those of all the
  warning's IDs on ntfy and in the service worker, and its record has the `warning_id`.
- **Cost:** A gateway that has restarted since an explanation from before a merge can still leave that one
  beside its correction on ntfy, once the server's cache has dropped it.
- **Test:** `tests/gateway/test_duplicate_ids.py` and
  `test_correction_replaces_the_explanations_of_all_merged_ids`. An older test of the client used a duplicate
  of a cancelled ID as a new quake, and now gives it another origin time.
