# A member's records passed to the next owner of its node index

**Found by:** the developer of the [roster's recovery](roster-of-offline-members.md) (a model).

**Symptom:** A restored server published a roster that lacked a member, whose picks the catalog had. `/v1/picks` then answered 503. Once
another node got that index, the picks were listed as its own, its first picks counted as conflicts, and it inherited any revocation.

**Cause:** Every table is keyed by node index, and the catalog assumed that an index never changes its key.

**Fix:** The transaction that stores a roster compares its keys with the previous one's. For an index that differs, picks become unverified
records, those and the recordings get a negative index that no query serves as a member's, and all other state is deleted.

**Follow-up:** A tester of the fix (a model) showed that an alert with that member's pick was refused, or cited the new owner, and that its
export listed the member twice. The catalog now identifies a pick of the evidence by its signature, among the next 256 indexes.
A member that was only absent, and gets its own index back, now gets its picks, recordings and archive keys back too.

**Second follow-up:** Picks that the node no longer had stayed unverified, and so did a certificate that needed the member's vote, or an
emergency one with its pick. The roster now lists each recovered member's former index. The catalog moves the member's picks and recordings to its
new index, and recognizes a pick that the node signs again by its content. A certificate that fails is verified once more, with every recovered member at
its former index and at no other, so that no key counts twice. Searching for the signer instead was rejected: any member could have claimed
a committee member's index, and a forged certificate would have cost hundreds of signature checks.

**Cost:** A few bytes in the roster for each recovered member. A moved pick's signature is valid only for the former index.

**Third follow-up:** A change of the committee that needed the member's vote stayed unverified, with the certificates of the later committees. Accepting it
had been rejected because the registrar, which has one key for each index, would refuse the chain. But the catalog serves only the changes after the roster's
`initial_epoch`, and the recovery resets the committee. So the catalog now verifies earlier changes under the former indexes too. Nodes send them until they are
stored. Before `finish-upgrade` the reset waits, and so do these records.

**Fourth follow-up:** A tester (a model) showed that a recovered member's archived picks were catalogued again, if it still had them. The archive's keys did not move
to its new index, because their fingerprint was a prefix of the signature, which changes with the index. It is now a hash of the measurements, and the keys
move. A pick that release 0.2 archived cannot be compared, so its copy is kept among the conflicting picks. Taking any pick with that sequence number for
a duplicate was rejected, because it could discard a different one. After a rollback to 0.2, a repeated upload of a newly archived pick is listed there too.

**Remaining:** A subscriber, such as the one in `network drill`, logs "cannot verify an event" if a gateway replays a past alert of such a committee. Its key
directory has no former indexes. That test is expected to fail. The recovery resets the committee, so no later alert is affected.

**Why it waits for member IDs that derive from keys:** A subscriber must learn which key an epoch meant by an index, and no signature of the lost timeline says so. Epochs, votes and the root's appointment all name indexes.

| Source of that key | Why not |
|---|---|
| The vote carries its key | Nothing binds that key to the epoch's index, so any member could claim a committee member's. |
| The key directory lists former indexes, or the keys of past epochs | The restored server can derive those only from the former indexes. It would be a fifth repair that depends on reused indexes, in a public format that clients must then read for good. |
| Epochs and their changes name keys | It is sound, and is the redesign itself: every appointment, endorsement, vote and revocation changes, and an epoch grows by 160 bytes in each certificate. Certificates that are stored today would still have only indexes. |

**Test:** `test_records_of_an_index_do_not_pass_to_another_key`, and the tests of a recovered member beside it.
