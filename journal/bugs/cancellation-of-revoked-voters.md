# A subscriber cannot verify a cancellation after two of its voters are revoked (open)

- **Found by:** the operator's tester (a model), on real processes.
- **Symptom:** A subscriber is warned, and is off during the cancellation. Two of the three nodes that signed the gateway's copy are then revoked. When the
  subscriber resumes, it logs `too few voters that are not revoked`, and its last version stays active. A new subscription loses those nodes' other alerts too.
- **Cause:** A subscriber refuses every certificate that lacks two unrevoked voters, and no committee signs an expired event again.
- **Considered, not built:** Accepting such cancellations would let three stolen keys silence real alarms for good, which revocation must end. Signing them again
  sends every output a second cancellation, up to a day later. Members that restarted or joined since the revocation have only a certificate without authority,
  so they cannot tell it from a forgery: if they vote, stolen keys can cancel again, and if they do not, the round stalls the leader on whom alerts depend.
- **Test:** `test_subscriber_can_verify_a_cancellation_after_its_voters_are_revoked`, which is expected to fail with two revoked voters.
