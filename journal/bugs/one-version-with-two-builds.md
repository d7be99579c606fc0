# A corrected build with the same version left the defective one running

**Found by:** the tester of the operator's tools (a model).

**Symptom:** After `roll-back`, the organizer signed a corrected build under the same number and started it. Nodes that had not returned yet
kept the withdrawn build, and counted as upgraded.

**Cause:** Releases are identified by version, and `upgrade sign` overwrote one with other contents.

**Fix:** It refuses that. The same files can still be signed again, to renew the signature or replace the key.

**Test:** `test_version_can_be_signed_again_only_with_the_same_contents`.
