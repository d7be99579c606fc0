# An application with a text at its length limit got HTTP 500

**Found by:** the operator's tester (a model).

**Symptom:** A note of 500 characters that contained ";-)" failed with a traceback, at every attempt.

**Cause:** The limits were part of the stored type. Sanitizing adds a space after such a semicolon, and Unicode normalization can split a letter, so the stored text no longer decoded.

**Fix:** The limits apply to the submitted text only. Truncating was rejected, because it would cut a contact.

**Test:** `test_text_at_its_length_limit_is_stored_although_sanitizing_lengthens_it` in `tests/administration/join/test_copies.py`.
