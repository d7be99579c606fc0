# A short OpenEEW message was dated early after a lost one

**Found by:** the developer of the sensors' earlier fix (a model), as its remainder.

**Symptom:** With messages of 0.256 s and times in whole seconds, the one after a lost message was usually dated 0.256 s early.

**Cause:** Within one second, a late message and the successor of a lost one have the same `device_t` and the same receipt time.

**Fix:** The next message tells them apart: after a delay it follows at once. The node waits half a message for it, if the last eight receipts were on
the grid of the message length.

| Mean jitter | Lost | Misdated of about 4,000, before | After |
|--:|--:|--:|--:|
| 5 ms | 5% | 135 | 0 |
| 20 ms | 5% | 128 | 16 |
| 60 ms | 5% | 99 | 87 |
| 60 ms | 0 | 10 | 12 |
| 150 ms | 0 | 342 | 347 |

**Tried and failed:** Waiting on every link. With 150 ms of jitter and no loss, misdated messages rose from 401 to 561. Ending the wait at any message:
on a shared topic another device's came first, as a tester (a model) showed.

**Cost:** Such a message is picked up to half its length later.

**Limit:** A delay that grows by one message and stays gives the same receipts and the same seconds as a loss, until `device_t` changes. Those
messages are dated late by that delay. On a link whose jitter approaches the message length, a loss still looks like a delay.

`sensor check` therefore fails on whole seconds unless the host allows them. Refusing such messages in the running node was rejected: an
upgrade would silence every device with the Watson or AWS firmware, to avoid an occasional error of one message.

**Test:** `test_short_message_in_whole_seconds_is_dated_after_a_fault`, which bounds the error after a lasting delay, and
`test_check_requires_fractional_timestamps_by_default`.

**Expected failure:** `test_openeew_message_in_whole_seconds_has_its_true_time_after_a_lasting_delay`.
