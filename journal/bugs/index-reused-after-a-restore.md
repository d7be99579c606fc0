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

**Limits:** Picks that the node no longer has stay among the unverified records. So does a certificate that needs the member's vote, or an
emergency one with its pick: no roster records who had an index, so nothing shows that the member was entitled to sign.

**Test:** `test_records_of_an_index_do_not_pass_to_another_key`, and the test of a recovered member's evidence beside it, whose
emergency case is expected to fail.
