# The HTTP servers logged addresses, and answered some bad requests wrongly

**Found by:** the tester of the guards (a model).

**Symptom:** A 9 kB cookie was refused, and logged with the resident's address. A long file name or a non-UTF-8 `Expect`
header got 500. The feeds, `/v1/coverage` and several console routes ignored unknown parameters.

**Cause:** aiohttp's own error log, limits and handlers run outside the application's middleware. Routes without
parameters did not parse any.

**Fix:** The shared server takes lines of 16 KiB, logs no address and no malformed request, and answers 404 and 417.
Those routes refuse parameters.

**Test:** `tests/http/test_server.py`, and the test of an unknown parameter in `tests/catalog/console/test_api.py`.
