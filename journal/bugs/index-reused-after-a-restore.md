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

**Fifth follow-up:** A subscriber has one key for each index, so it could not verify a past alert of such a committee. No signature said which key an epoch meant by an index.

| Source of that key | Result |
|---|---|
| The vote carries its key | Nothing binds that key to the epoch's index, so any member could claim a committee member's. |
| The key directory lists former indexes | It would be one more repair that depends on reused indexes, in a public format. |
| Epochs name keys | It is sound, but adds 160 bytes to each certificate, or 17 with a hash. |
| Whatever appoints an epoch also signs 8 bytes of each member's key | Built. Certificates do not change, and a verifier looks at those bytes only after a signature has failed. |

An epoch change grows by 42 bytes, and four still fit a datagram. The roster and the key directory have the same for each root and checkpoint. The verifier finds the whole key among the present members, so a key that is absent or
revoked counts for nothing. To exploit the short prefix, an attacker would have to enroll three keys that match those of three members of one epoch which have all lost their indexes.

The present owner of an index may still vote in its place, because the mesh addresses members by index, and a committee must not fall silent after a restore. All votes of a certificate must verify in one of the two ways, so no key counts twice.

**Sixth follow-up:** An emergency epoch has no appointment, so a subscriber could not verify a past emergency alert with such a voter. But any members can form one, so a voter's index grants nothing there. The key directory
now does list the former indexes. An emergency certificate that fails is verified once more, with each recovered member at its former index and at no other, and with its revocation moved along. A link proof is
still verified under the present indexes.

**Remaining:** That needs three voters, because with fewer, their indexes show that they are the regular majority. Only a member's latest former index counts, and a recovery that an earlier release made has recorded none.

**Test:** `test_records_of_an_index_do_not_pass_to_another_key`, the tests of a recovered member beside it, and `tests/protocol/test_epoch_keys.py`.
