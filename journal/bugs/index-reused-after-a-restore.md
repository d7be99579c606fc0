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

**Open:** A change of the committee that needs the member's vote stays unverified, with the certificates of the later committees. Accepting it in the catalog
alone was rejected: the catalog serves its changes to the registrar and to subscribers, whose key directory has one key for each index, and they would
refuse the chain. It takes a member that enrolled after the backup, joined the committee, and was offline at the restore with every holder of its roster.

**Test:** `test_records_of_an_index_do_not_pass_to_another_key`, and the tests of a recovered member beside it. The one of a committee that it
appointed is expected to fail.
