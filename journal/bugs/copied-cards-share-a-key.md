# Copies of a card shared one key after a failed enrollment

**Found by:** the tester who tried other projects' bug reports (a model).

**Symptom:** The manual allows copying a card until it has enrolled. After one failed attempt on the original, only the first copy could enroll (2 of 2).

**Cause:** `enroll` wrote `member.key` before its request. It must save the key first, because the response can be lost.

**Fix:** Until an enrollment succeeds, the key is saved under the ID of its code. A retry finds the same key, and a copy with another code makes its own.

**Test:** `test_copies_of_a_card_enroll_after_a_failed_attempt_of_the_original` in `tests/administration/join/test_first_boot.py`.
