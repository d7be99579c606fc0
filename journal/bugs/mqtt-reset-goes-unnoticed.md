# The MQTT clients missed a reset that followed unread data

**Found by:** the tester of the clients (a model).

**Symptom:** A node that had been paused for 32 s subscribed again only 20 s after it resumed. After a reset just behind a message, a gateway's alarm was 4 to 9 s late.

**Cause:** On a socket error, uvloop calls the reader once and stops polling. aiomqtt reads one packet in that call, so it did not reach the error, and waited for a keepalive.

**Fix:** The shared client's reader continues while the socket reports an error or a hangup. No further data can arrive then, so the loop ends.

**Test:** `test_input_reconnects_at_once_after_a_subscription_has_failed`
