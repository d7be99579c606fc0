# A truncated HTTP body was returned as complete

- **Found by:** a tester (a model), by reading the code.
- **Symptom:** A response that ended before its `Content-Length`, or exceeded the limit, raised no error.
- **Cause:** `HTTPResponse.read` with a size accepts an early end.
- **Fix:** Both cases raise `OSError`.
- **Cost:** None.
- **Test:** `tests/http/test_response_length.py`.
