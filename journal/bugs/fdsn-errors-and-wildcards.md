# FDSN errors lacked the usual layout, and `eventtype=not*` matched nothing

**Found by:** the tester of the operator's tools (a model), as leads.

**Symptom:** Errors were a single line without "Error 400:". A pattern in `eventtype` gave an empty result, although `*` alone worked.

**Cause:** Neither was implemented. The layout was compared with other FDSN services' source; the specification itself was not at hand.

**Fix:** Both services wrap their errors in that layout, and `eventtype` takes `*` and `?`.

**Test:** `test_event_type_takes_wildcards_and_errors_have_the_standard_layout`.
