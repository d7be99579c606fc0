# A revoked gateway kept reading and deleting all push subscriptions

**Found by:** the operator's tester (a model).

**Symptom:** After `revoke`, `publish` and `rotate-key`, the revoked gateway's files still downloaded a subscription that a resident made later, and deleted it from the catalog for all gateways (3 of 3).
A second symptom had the same cause: a `gateway.token` that the organizer added was refused until the catalog restarted, and the gateway reported that as an outage.

**Cause:** Enrollment gave every gateway one token, which no command replaced, and which the catalog read once.

**Fix:** The shared token is deleted. An enrolled gateway signs each request with its member key and encrypts it to the catalog's key, and the catalog checks the signer against its current roster. Revocation
therefore ends the access by construction, and enrolled gateways need no upgrade step.

| Option | Outcome |
|---|---|
| A token for each gateway, derived from the shared one | Rejected: every existing gateway holds the shared one, and could derive the others'. |
| A token from a key agreement between the member and the catalog | Rejected: a copied `catalog.key` yields every gateway's token, so the catalog would have to refuse earlier keys, and with them each gateway that has not seen a rotation. |
| Replace the token at `rotate-key` | Rejected: it needs an edit on every gateway, and `revoke` alone would still do nothing. |

**Other credentials of a member:** Roster downloads, recordings, peak reports, receipts, address reports and the rollout refuse a revoked key. Only its picks are still accepted, as unverified records. Its enrollment code is deleted.

**Cost:** A chained gateway has no member key, and now needs the catalog's `gateway_token`.

**Still open:** All gateways share `vapid.pem`, to which browsers bind their subscriptions. With it and the copy that it already had, a stolen gateway can push a false notification to those phones. Only a new push key ends
that, and each page must then be opened once. It is in the threat model.

**Tests:** `test_only_unrevoked_gateways_read_or_change_subscriptions` in `tests/administration/test_push_enrollment.py`. The tester's script ran the stolen files as a chained gateway, which now refuses to start without a token.
