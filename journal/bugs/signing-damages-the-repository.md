# Signing could make a release repository unusable

**Found by:** the tester of the operator's tools (a model).

**Symptom:** `upgrade sign --new-key` with a mistyped wheel failed, but had replaced the key. Nodes refused a release
that was signed in a restored copy of the directory.

**Cause:** The root was written before the inputs were read. The metadata's version was counted from the directory, and
so was reused.

**Fix:** The inputs are read first, and the version is at least the time in milliseconds.

**Test:** The last tests of `tests/upgrade/test_repository.py`.
