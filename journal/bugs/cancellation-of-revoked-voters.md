# A subscriber could not verify a cancellation after two of its voters were revoked

- **Found by:** the operator's tester (a model), on real processes.
- **Symptom:** A subscriber that was off during a cancellation refused it once two of its three signers were revoked, and lost their other alerts too.
- **Cause:** A subscriber refused every certificate that lacked two unrevoked voters, and no committee signs an expired event again.
- **Fix:** [The operator signs cancellations, and revocations have dates](../operator-signed-orders.md).
- **Test:** `test_subscriber_can_verify_a_cancellation_after_the_committee_is_revoked` and `test_subscriber_believes_revoked_members_only_about_earlier_events`.
