# `network list` showed the pending mode as the current one

**Found by:** the tester of the operator's tools (a model), following the docs

**Symptom:** It said that nobody is warned while the network was live, and omitted shadow mode until `mode live` was
published.

**Cause:** It read the registry, and not the roster.

**Fix:** `list` and `mode` share one description.

**Cost:** None.

**Test:** `test_list_shows_the_published_mode_and_a_pending_switch`
