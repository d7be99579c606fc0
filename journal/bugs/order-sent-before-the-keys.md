# A test sent an order before its gateway had the keys

**Found by:** a full run of the tests on busy cores, once in two.

**Symptom:** `test_restarted_gateway_serves_the_cancellation_and_its_explanation` got HTTP 503.

**Cause:** It waited only for the port, which opens before the gateway has joined the mesh. The real command retries.

**Fix:** It and the two tests like it wait for `/v1/keys`.
