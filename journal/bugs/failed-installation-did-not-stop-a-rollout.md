# Failed installations did not stop a rollout

**Found by:** a comparison of the documents' promises with the fix in [good-release-rolled-back](good-release-rolled-back.md).

**Symptom:** Once one node ran a release, it could fail to install on any number of others, and the rollout went on.

**Cause:** So that one failed download by pip would not withdraw a release, such failures no longer counted at all.

**Fix:** They count at once toward the limit of one in ten, above which no further node gets a lease. The node has one more attempt.
If it succeeds the rollout continues, and if it fails the release is withdrawn by the usual rule. A failed download of the signed
files still does not count: it shows the state of the server or of the host's `root.json`, and nothing of the release was used.

A tester of the fix (a model) found that any earlier deferral used up that attempt. Now only a failed installation does.

**Cost:** A full disk, or an outage of PyPI for two attempts, on one of the first ten nodes withdraws a good release.

**Test:** `test_failed_installation_of_a_proven_release_stops_the_rollout_until_its_retry`.
